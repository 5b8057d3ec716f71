//! The network namespace and the TUN device of one region.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::process::Command;
use std::thread;

use anyhow::{Context, Result, ensure};
use procfs::FromRead;
use procfs::net::InterfaceDeviceStatus;

use crate::sys;

const DEVICE_NAME: &str = "wan0";

/// Returns an address in 10.(`region_index` + 1).0.0/16, all of which are local to that region.
pub(crate) fn build_address(region_index: usize, host_number: u16) -> Ipv4Addr {
    let [high, low] = host_number.to_be_bytes();
    Ipv4Addr::new(10, region_index as u8 + 1, high, low)
}

/// A namespace whose only route to other addresses is `tun`.
pub(crate) struct Namespace {
    file: File,
    pub(super) tun: File,
}

fn run_ip_command(arguments: &str) -> Result<()> {
    let output = Command::new("ip").args(arguments.split(' ')).output().context("cannot run `ip`")?;
    ensure!(output.status.success(), "`ip {arguments}` failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

/// A change of the namespace affects one thread, so it is made in a temporary one.
fn run_in_thread<T: Send>(function: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    thread::scope(|scope| scope.spawn(function).join().expect("the namespace thread has panicked"))
}

impl Namespace {
    pub(super) fn create(region_index: usize) -> Result<Self> {
        run_in_thread(|| {
            let file = sys::create_namespace().context("cannot create a network namespace")?;
            let tun = sys::open_tun(DEVICE_NAME).context("cannot create a TUN device")?;
            let address = build_address(region_index, 1);
            run_ip_command("link set lo up")?;
            run_ip_command(&format!("address add {address}/16 dev lo"))?;
            run_ip_command(&format!("link set {DEVICE_NAME} mtu 1500 txqueuelen 20000 up"))?;
            run_ip_command(&format!("route add default dev {DEVICE_NAME} src {address}"))?;
            // All nodes of a region share this reassembly limit; real servers have 4 MiB each.
            fs::write("/proc/sys/net/ipv4/ipfrag_high_thresh", "67108864")?;
            Ok(Self { file, tun })
        })
    }

    /// Makes `command` run in this namespace, until the spawning thread ends.
    pub(crate) fn confine_command(&self, command: &mut Command) -> Result<()> {
        sys::confine_command(command, self.file.try_clone()?);
        Ok(())
    }

    /// Connects to `address` from inside this namespace.
    pub(crate) fn connect_tcp(&self, address: SocketAddr) -> Result<TcpStream> {
        run_in_thread(|| {
            sys::enter_namespace(&self.file)?;
            Ok(TcpStream::connect(address)?)
        })
    }

    /// Returns the number of packets that the kernel has dropped because the TUN queue was full.
    pub(super) fn read_overrun_count(&self) -> Result<u64> {
        run_in_thread(|| {
            sys::enter_namespace(&self.file)?;
            let devices = InterfaceDeviceStatus::from_file("/proc/thread-self/net/dev")?.0;
            Ok(devices.get(DEVICE_NAME).context("the TUN device is not in /proc/net/dev")?.sent_drop)
        })
    }
}
