//! HTTP servers that stand for an app's instances.

use std::convert::Infallible;
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::Result;
use futures_util::FutureExt;
use hyper::Response;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;

/// Starts a server that answers every request with `name`.
///
/// It keeps running after its row stops, so that a retry in a proxy cannot hide a wrong route.
pub(crate) async fn start_backend(name: String) -> Result<SocketAddr> {
    start_delayed_backend(name, (Ipv4Addr::LOCALHOST, 0).into(), || std::future::ready(())).await
}

/// Like [`start_backend`], but on `address`, and each response waits for a future from `delay`.
pub(crate) async fn start_delayed_backend<F: Future<Output = ()> + Send + 'static>(
    name: String,
    address: SocketAddr,
    delay: impl Fn() -> F + Clone + Send + 'static,
) -> Result<SocketAddr> {
    let listener = TcpListener::bind(address).await?;
    let address = listener.local_addr()?;
    tokio::spawn(async move { serve_backend(&listener, name, delay).await });
    Ok(address)
}

/// Serves the connections of `listener` until the future is dropped.
pub(crate) async fn serve_backend<F: Future<Output = ()> + Send + 'static>(
    listener: &TcpListener,
    name: String,
    delay: impl Fn() -> F + Clone + Send + 'static,
) {
    while let Ok((stream, _)) = listener.accept().await {
        let (name, delay) = (name.clone(), delay.clone());
        let service = service_fn(move |_| {
            let response = Response::new(name.clone());
            delay().map(|()| Ok::<_, Infallible>(response))
        });
        tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
    }
}
