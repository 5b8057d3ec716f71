//! Chooses an upstream, and connects it to the replica.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Context;
use futures_util::future::select_all;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, sleep_until};
use zroute_table::read_boot_clock;

use super::replica::Replica;
use super::upstream::{Connection, Connector, MAX_MESSAGE_BYTES, SILENCE_TIMEOUT};
use super::wire::{Hello, Message, Request, encode_frame, read_frame};

const PING_INTERVAL: Duration = Duration::from_millis(250);
/// Each upstream is dialed this long after the previous one in the list, unless that has answered.
const DIAL_DELAY: Duration = Duration::from_millis(100);
const REDIAL_INTERVAL: Duration = Duration::from_millis(250);
/// An upstream that has lost most of the fleet is used only if no other has answered for this long.
const PREFERENCE_TIMEOUT: Duration = Duration::from_millis(500);
/// The least time between two sessions, and between two attempts to replace an inadequate upstream.
const SESSION_INTERVAL: Duration = Duration::from_secs(1);
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);
const TABLE_TOPIC: &str = "table-path";
const LAG_TOPIC: &str = "lag";
const SPACE_TOPIC: &str = "space";

/// What other threads see of the follower.
#[derive(Clone, Default)]
pub(crate) struct FollowerStatus {
    pub(crate) upstream: Option<String>,
    /// The nearest one, which is the upstream's.
    pub(crate) region: String,
    pub(crate) row_count: u64,
    pub(crate) change_count: u64,
    pub(crate) masked_count: u64,
    pub(crate) connection_count: u64,
    /// By upstream or other topic.
    warnings: BTreeMap<String, String>,
}

impl FollowerStatus {
    /// A failed upstream is dialed again only when it is needed, so its error is outdated while another one serves.
    pub(crate) fn list_warnings(&self, is_fresh: bool) -> Vec<String> {
        let is_served = is_fresh && self.upstream.is_some();
        let is_current = |topic: &str| !is_served || [TABLE_TOPIC, LAG_TOPIC, SPACE_TOPIC].contains(&topic);
        self.warnings.iter().filter(|(topic, _)| is_current(topic)).map(|(_, warning)| warning.clone()).collect()
    }
}

struct Follower<'a> {
    replica: RefCell<Replica>,
    upstreams: &'a [String],
    connector: Connector,
    status: watch::Sender<FollowerStatus>,
    /// Runs after each renewal of a published table.
    mark_published: &'a dyn Fn(),
}

/// Keeps `replica` up to date from one of `upstreams` at a time.
pub(crate) async fn follow_upstreams(
    replica: Replica,
    (upstreams, connector): (&[String], Connector),
    status: watch::Sender<FollowerStatus>,
    mark_published: &dyn Fn(),
) -> Infallible {
    let follower = Follower { replica: replica.into(), upstreams, connector, status, mark_published };
    tokio::select! {
        never = follower.run_sessions() => never,
        never = follower.run_maintenance() => never,
    }
}

fn count_healthy_owners(hello: &Hello) -> usize {
    hello.heads.iter().filter(|head| head.flags.is_healthy()).count()
}

impl<'a> Follower<'a> {
    async fn run_sessions(&self) -> Infallible {
        let (mut address, mut connection) = self.connect_to_any(None).await;
        loop {
            tracing::info!(upstream = address, "following");
            self.status.send_modify(|status| {
                (status.upstream, status.connection_count) = (Some(address.to_owned()), status.connection_count + 1);
            });
            let earliest_end = Instant::now() + SESSION_INTERVAL;
            (address, connection) = tokio::select! {
                replacement = self.find_replacement(address) => replacement,
                Err(error) = self.run_session(address, connection) => {
                    self.status.send_modify(|status| status.upstream = None);
                    self.report_failure(address, &error);
                    sleep_until(earliest_end).await;
                    self.connect_to_any(Some(address)).await
                }
            };
        }
    }

    /// Dials all upstreams until one answers, `failed` last.
    async fn connect_to_any(&self, failed: Option<&str>) -> (&'a str, Connection) {
        let mut addresses = Vec::from_iter(self.upstreams);
        addresses.sort_by_key(|address| Some(address.as_str()) == failed);
        let preference_end = Instant::now() + PREFERENCE_TIMEOUT;
        let is_acceptable =
            |hello: &Hello| count_healthy_owners(hello) > hello.heads.len() / 2 || preference_end <= Instant::now();
        let attempts = (0..).zip(addresses).map(|(position, address)| {
            Box::pin(async move {
                sleep(DIAL_DELAY * position).await;
                loop {
                    match self.try_connect(address).await {
                        Some(connection) if is_acceptable(&connection.hello) => return (address.as_str(), connection),
                        _ => sleep(REDIAL_INTERVAL).await,
                    }
                }
            })
        });
        select_all(attempts).await.0
    }

    /// Returns once `current` has lost most of the fleet, lags behind the table or is too slow, and another upstream is better.
    async fn find_replacement(&self, current: &str) -> (&'a str, Connection) {
        let get_threshold = || self.replica.borrow().get_replacement_threshold(read_boot_clock());
        let attempts = self.upstreams.iter().map(|address| {
            Box::pin(async move {
                loop {
                    sleep(SESSION_INTERVAL).await;
                    if address != current
                        && get_threshold().is_some()
                        && let Some(connection) = self.try_connect(address).await
                        && get_threshold().is_some_and(|count| count_healthy_owners(&connection.hello) > count)
                    {
                        return (address.as_str(), connection);
                    }
                }
            })
        });
        select_all(attempts).await.0
    }

    async fn try_connect(&self, address: &str) -> Option<Connection> {
        let check_fleet =
            |connection: Connection| self.replica.borrow().check_hello(&connection.hello).map(|()| connection);
        let result = self.connector.connect(address).await.and_then(check_fleet);
        result.inspect_err(|error| self.report_failure(address, error)).ok()
    }

    async fn run_session(&self, address: &str, Connection { stream, hello }: Connection) -> anyhow::Result<Infallible> {
        let ((reader, writer), (sender, receiver)) = (tokio::io::split(stream), mpsc::unbounded_channel());
        self.replica.borrow_mut().handle_hello(read_boot_clock(), hello)?;
        tokio::select! {
            // The first ping must follow the first fetches.
            biased;
            result = self.receive_messages(address, reader, sender) => result,
            result = send_requests(writer, receiver) => result,
        }
    }

    /// `requests` is bounded, since an owner has at most one outstanding fetch, and a pong causes one verification.
    async fn receive_messages(
        &self,
        address: &str,
        mut reader: impl AsyncRead + Unpin,
        requests: mpsc::UnboundedSender<Request>,
    ) -> anyhow::Result<Infallible> {
        loop {
            self.replica.borrow_mut().take_requests().into_iter().for_each(|request| _ = requests.send(request));
            let frame = read_frame(&mut reader, MAX_MESSAGE_BYTES, SILENCE_TIMEOUT).await?;
            let message = postcard::from_bytes(&frame).context("a frame does not decode")?;
            let (is_pong, mut replica) = (matches!(message, Message::Pong(..)), self.replica.borrow_mut());
            replica.handle_message(read_boot_clock(), message)?;
            if is_pong && replica.is_published() {
                self.publish_status(&replica);
                self.set_warning(address, None);
                (self.mark_published)();
            }
        }
    }

    async fn run_maintenance(&self) -> Infallible {
        let mut shrinking = crate::agent::TableShrinking::default();
        loop {
            while self.replica.borrow_mut().run_maintenance() {
                tokio::task::yield_now().await;
            }
            let error = self.replica.borrow_mut().restore_table_path().err();
            self.set_warning(
                TABLE_TOPIC,
                error.map(|error| format!("cannot recreate the deleted table file: {error}")),
            );
            self.publish_status(&self.replica.borrow());
            let delay = self.replica.borrow_mut().shrink_table(read_boot_clock(), &mut shrinking);
            sleep(delay.min(MAINTENANCE_INTERVAL)).await;
        }
    }

    fn publish_status(&self, replica: &Replica) {
        let lagging_nodes = || replica.iter_lagging_owners(read_boot_clock()).map(|head| &head.node);
        let describe =
            |node| format!("the upstream lacks changes of {node} that this table has, so that server is masked");
        self.set_warning(LAG_TOPIC, lagging_nodes().min().map(describe));
        let describe = |(node, error)| format!("cannot store the rows of {node}, so that server is masked: {error}");
        self.set_warning(SPACE_TOPIC, replica.find_space_error().map(describe));
        self.status.send_modify(|status| {
            status.region = replica.get_table().iter_regions().next().map_or("", |(_, name)| name).to_owned();
            status.row_count = replica.get_table().get_total_row_count() as u64;
            status.change_count = replica.get_change_count();
            status.masked_count = lagging_nodes().count() as u64;
        });
    }

    fn report_failure(&self, address: &str, error: &anyhow::Error) {
        self.set_warning(address, Some(format!("upstream {address} has failed: {error:#}")));
    }

    /// Sets or clears the warning on `topic`, and logs it unless the same one is already set.
    fn set_warning(&self, topic: &str, warning: Option<String>) {
        self.status.send_modify(|status| match warning {
            Some(warning) if status.warnings.get(topic) != Some(&warning) => {
                tracing::warn!("{warning}");
                status.warnings.insert(topic.to_owned(), warning);
            }
            Some(_) => {}
            None => _ = status.warnings.remove(topic),
        });
    }
}

async fn send_requests(
    mut writer: impl AsyncWrite + Unpin,
    mut requests: mpsc::UnboundedReceiver<Request>,
) -> anyhow::Result<Infallible> {
    let mut timer = interval(PING_INTERVAL);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let request = tokio::select! {
            biased;
            Some(request) = requests.recv() => request,
            _ = timer.tick() => Request::Ping(read_boot_clock()),
        };
        writer.write_all(&encode_frame(&request)).await?;
        writer.flush().await?;
    }
}
