//! The sockets and threads of the DNS server.

use std::io;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tokio::task::LocalSet;
use zroute_table::LastKnownReader;

use crate::responder::Responder;
use crate::statistics::{Counters, DnsStatistics};
use crate::tcp::{configure_listener, serve_tcp};
use crate::udp::{configure_socket, serve_udp};
use crate::zone::Zone;

/// For port 0: how many ephemeral TCP ports are tried before giving up on one that is also free for UDP.
const MAX_BIND_ATTEMPTS: usize = 16;
/// While one thread waits for a core, the other takes the queries. See `journal/measurements/lookup-stalls.md`.
const UDP_THREAD_COUNT: usize = 2;

/// The two sockets of one address.
#[derive(Debug)]
pub struct DnsSockets {
    /// A bound socket.
    pub udp: UdpSocket,
    /// A listening socket.
    pub tcp: TcpListener,
}

impl DnsSockets {
    /// Binds `address` for UDP and TCP. Port 0 selects a port that is free for both.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let mut attempt_count = 1;
        loop {
            let tcp = TcpListener::bind(address)?;
            match UdpSocket::bind(tcp.local_addr()?) {
                Err(_) if address.port() == 0 && attempt_count < MAX_BIND_ATTEMPTS => attempt_count += 1,
                result => return Ok(Self { udp: result?, tcp }),
            }
        }
    }
}

/// A running DNS server with two threads for UDP and one for TCP. Dropping it stops them.
pub struct DnsServer {
    address: SocketAddr,
    counters: Arc<Counters>,
    shutdown: watch::Sender<bool>,
    threads: Vec<JoinHandle<()>>,
}

impl DnsServer {
    /// Answers from `table`. Until that is published, queries stay queued in the sockets for at most `startup_timeout`, and
    /// a stale answer is SERVFAIL.
    pub fn start(sockets: DnsSockets, table: LastKnownReader, startup_timeout: Duration) -> io::Result<Self> {
        let DnsSockets { udp: socket, tcp: listener } = sockets;
        configure_socket(&socket)?;
        configure_listener(&listener)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = {
            let _context = runtime.enter();
            tokio::net::TcpListener::from_std(listener)?
        };

        let counters = Arc::<Counters>::default();
        let create_responder = || Responder::new(Zone::new(table.clone()), counters.clone());
        let (shutdown, mut tcp_shutdown) = watch::channel(false);
        let mut server = Self { address: socket.local_addr()?, counters: counters.clone(), shutdown, threads: vec![] };

        let deadline = Instant::now() + startup_timeout;
        for _ in 0..UDP_THREAD_COUNT {
            let (socket, responder) = (socket.try_clone()?, create_responder());
            let (table, shutdown) = (table.clone(), server.shutdown.subscribe());
            server.spawn_thread("dns-udp", move || {
                table.wait_until_published(deadline);
                serve_udp(&socket, responder, &shutdown);
            })?;
        }
        let tcp_responder = create_responder();
        server.spawn_thread("dns-tcp", move || {
            table.wait_until_published(deadline);
            LocalSet::new().block_on(&runtime, async {
                tokio::select! {
                    () = serve_tcp(listener, tcp_responder, counters) => {}
                    _ = tcp_shutdown.changed() => {}
                }
            });
        })?;
        Ok(server)
    }

    /// Returns the bound address.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns the totals since the start.
    pub fn get_statistics(&self) -> DnsStatistics {
        self.counters.get_statistics()
    }

    fn spawn_thread(&mut self, name: &str, run: impl FnOnce() + Send + 'static) -> io::Result<()> {
        self.threads.push(thread::Builder::new().name(name.to_owned()).spawn(|| {
            zroute_sys::prioritize_thread();
            run();
        })?);
        Ok(())
    }
}

impl Drop for DnsServer {
    fn drop(&mut self) {
        self.shutdown.send_replace(true);
        for thread in self.threads.drain(..) {
            // The panic hook has already reported a panic of the thread.
            let _ = thread.join();
        }
    }
}
