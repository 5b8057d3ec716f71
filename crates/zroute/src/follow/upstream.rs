//! Opens a connection to an upstream: TCP, TLS if configured, the HTTP upgrade and the first frame.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::future::select_ok;
use rand::seq::SliceRandom;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpStream, lookup_host};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;
use zroute_client::ErrorBody;

use super::wire::{Hello, PATH, PROTOCOL_NAME, Stream, read_frame};
use crate::config::{read_client_tls_config, read_token_file};

/// An upstream answers four pings a second, so it has failed after this time without a byte.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// An upstream drops a follower before it queues a larger frame.
pub(super) const MAX_MESSAGE_BYTES: usize = 64 << 20;
/// From the name's resolution to the HTTP response.
const UPGRADE_TIMEOUT: Duration = Duration::from_secs(5);
/// Between the attempts on the addresses of one name, as in RFC 8305.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(250);
const AUTHORITY_SETTING_NAME: &str = "upstream-ca-file";
const MAX_RESPONSE_BYTES: u64 = 8 << 10;
const MAX_RESPONSE_HEADERS: usize = 32;
const READ_BUFFER_BYTES: usize = 64 << 10;

pub(super) struct Connection {
    pub(super) stream: BufReader<Box<dyn Stream>>,
    pub(super) hello: Hello,
}

/// The credentials for all upstreams. Each connection reads their files again.
pub(crate) struct Connector {
    token_path: Option<PathBuf>,
    authority_path: Option<PathBuf>,
}

impl Connector {
    /// Fails if a file is invalid.
    pub(crate) fn new(token_path: Option<&Path>, authority_path: Option<&Path>) -> anyhow::Result<Self> {
        token_path.map(read_token_file).transpose()?;
        authority_path.map(|path| read_client_tls_config(AUTHORITY_SETTING_NAME, path)).transpose()?;
        Ok(Self { token_path: token_path.map(Into::into), authority_path: authority_path.map(Into::into) })
    }

    pub(super) async fn connect(&self, address: &str) -> anyhow::Result<Connection> {
        let upgrade = timeout(UPGRADE_TIMEOUT, self.upgrade_any_connection(address)).await;
        let mut stream = upgrade.ok().with_context(|| format!("no response within {UPGRADE_TIMEOUT:?}"))??;
        let frame = read_frame(&mut stream, MAX_MESSAGE_BYTES, SILENCE_TIMEOUT).await?;
        Ok(Connection { stream, hello: postcard::from_bytes(&frame).context("its first frame does not decode")? })
    }

    /// Races the addresses of the name. Their order is random, so that an agent that answers but is refused hides no other.
    async fn upgrade_any_connection(&self, address: &str) -> anyhow::Result<BufReader<Box<dyn Stream>>> {
        let mut socket_addresses = Vec::from_iter(lookup_host(address).await?);
        ensure!(!socket_addresses.is_empty(), "its name has no address");
        socket_addresses.shuffle(&mut rand::rng());
        let attempts = socket_addresses.into_iter().zip(0..).map(|(socket_address, index)| {
            Box::pin(async move {
                sleep(ATTEMPT_INTERVAL * index).await;
                self.upgrade_connection(address, socket_address).await
            })
        });
        Ok(select_ok(attempts).await?.0)
    }

    async fn upgrade_connection(
        &self,
        address: &str,
        socket_address: SocketAddr,
    ) -> anyhow::Result<BufReader<Box<dyn Stream>>> {
        let socket = TcpStream::connect(socket_address).await?;
        socket.set_nodelay(true)?;
        let mut stream: Box<dyn Stream> = Box::new(socket);
        if let Some(path) = &self.authority_path {
            let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
            let connector = TlsConnector::from(Arc::new(read_client_tls_config(AUTHORITY_SETTING_NAME, path)?));
            let handshake = connector.connect(ServerName::try_from(host.to_owned())?, stream).await;
            stream = Box::new(handshake.context("the TLS handshake has failed")?);
        }
        let token = self.token_path.as_deref().map(read_token_file).transpose()?;
        let authorization = token.map_or(String::new(), |token| format!("Authorization: Bearer {token}\r\n"));
        let request = format!(
            "GET {PATH} HTTP/1.1\r\nHost: {address}\r\nConnection: upgrade\r\nUpgrade: {PROTOCOL_NAME}\r\n{authorization}\r\n"
        );
        stream.write_all(request.as_bytes()).await?;
        stream.flush().await?;
        let mut stream = BufReader::with_capacity(READ_BUFFER_BYTES, stream);
        check_response(&mut stream).await.map(|()| stream)
    }
}

/// Reads the response up to the first frame. Fails with the upstream's message unless it has switched protocols.
async fn check_response(stream: &mut BufReader<Box<dyn Stream>>) -> anyhow::Result<()> {
    let (mut reader, mut head) = (stream.take(MAX_RESPONSE_BYTES), Vec::new());
    while !head.ends_with(b"\r\n\r\n") {
        ensure!(reader.read_until(b'\n', &mut head).await? > 0, "it has sent no HTTP response");
    }
    let mut headers = [httparse::EMPTY_HEADER; MAX_RESPONSE_HEADERS];
    let mut response = httparse::Response::new(&mut headers);
    response.parse(&head).context("its response is not HTTP")?;
    let status = response.code.unwrap_or_default();
    if status == 101 {
        return Ok(());
    }
    let length = response.headers.iter().find(|header| header.name.eq_ignore_ascii_case("content-length"));
    let length = length.and_then(|header| str::from_utf8(header.value).ok()?.parse().ok());
    let mut body = Vec::new();
    reader.take(length.unwrap_or(0)).read_to_end(&mut body).await?;
    let message = serde_json::from_slice(&body).map_or(String::new(), |ErrorBody { error }| error.message);
    bail!("it answers {PATH} with status {status}: {message:?}")
}
