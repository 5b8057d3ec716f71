//! Checks each DNS answer during the upgrade. A renamed SRV target fails only the requests that reach HAProxy while it
//! replaces the server, which are too few for the requests alone to reveal.

use std::cell::Cell;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Result, ensure};
use hickory_proto::op::{Message, Query, ResponseCode};
use hickory_proto::rr::{Name, RData, RecordType};
use tokio::net::UdpSocket;
use tokio::time::timeout;

const QUERY_INTERVAL: Duration = Duration::from_millis(5);

/// Queries the SRV records of `app` until `is_done`. Fails unless each response is SERVFAIL or has the first one's targets.
pub(super) async fn check_targets(dns_address: SocketAddr, app: String, is_done: &Cell<bool>) -> Result<()> {
    let mut request = Message::query();
    request.add_query(Query::query(Name::from_ascii(format!("_http._tcp.{app}.zroute.internal."))?, RecordType::SRV));
    let (socket, request) = (UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await?, request.to_vec()?);
    let (mut timer, mut buffer, mut first_targets) = (tokio::time::interval(QUERY_INTERVAL), [0; 512], None);
    while !is_done.get() {
        timer.tick().await;
        socket.send_to(&request, dns_address).await?;
        let Ok(length) = timeout(QUERY_INTERVAL, socket.recv(&mut buffer)).await else { continue };
        let response = Message::from_vec(&buffer[..length?])?;
        if response.metadata.response_code == ResponseCode::ServFail {
            continue;
        }
        let targets = Vec::from_iter(response.answers.iter().filter_map(|record| match &record.data {
            RData::SRV(service) => Some((service.target.to_ascii(), service.port)),
            _ => None,
        }));
        let expected = first_targets.get_or_insert_with(|| targets.clone());
        ensure!(targets == *expected, "{app} has the SRV targets {targets:?}; expected {expected:?}");
    }
    ensure!(first_targets.is_some_and(|targets| !targets.is_empty()), "{app} had no SRV target");
    Ok(())
}
