//! The HTTP client.

use std::time::Duration;

use bytes::Bytes;
use reqwest::header::{CONTENT_TYPE, RETRY_AFTER};
use reqwest::{Method, RequestBuilder, Response, Url};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::tls::TlsPool;
use crate::{
    ApiAddress, Apps, Change, Error, ErrorBody, Explanation, HistoryFilter, HistoryLine, HostApp, Instance,
    InstanceFilter, JsonLines, Member, Members, Propagation, Quarantine, Region, Regions, Revert, RevertResult,
    RouteSelection, Routes, Row, Status, Survey, Top, WatchEvent, WriteResult,
};

/// The header that names a writer in the history.
pub const ACTOR_HEADER: &str = "zroute-actor";

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);
/// Below the agent's idle timeout, so that no request is sent on a connection that the agent is closing.
pub(crate) const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// A pool of connections to one agent. Clones share the pool. It needs a tokio runtime.
#[derive(Clone)]
pub struct Client {
    address: ApiAddress,
    base_url: Url,
    token: Option<String>,
    timeout: Duration,
    actor: Option<String>,
    is_forced: bool,
    allows_plain_text: bool,
    http: reqwest::Client,
    tls_pool: Option<TlsPool>,
}

impl Client {
    /// Creates a client that sends `token`, if given, as a bearer token. It connects on the first request.
    ///
    /// An `https://` address needs [`Self::with_tls`]. A token for another host needs that or [`Self::with_plain_text`].
    pub fn new(address: &ApiAddress, token: Option<&str>) -> Result<Self, Error> {
        let builder = reqwest::Client::builder()
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .connect_timeout(CONNECT_TIMEOUT)
            .pool_idle_timeout(POOL_IDLE_TIMEOUT);
        let (builder, scheme, authority) = match address {
            ApiAddress::Tcp(authority) => (builder, "http", authority.as_str()),
            ApiAddress::Tls(authority) => (builder, "https", authority.as_str()),
            ApiAddress::Unix(path) => (builder.unix_socket(path.as_path()), "http", "localhost"),
        };
        let base_url = Url::parse(&format!("{scheme}://{authority}"))
            .map_err(|error| Error::Connect { address: address.clone(), cause: error.to_string() })?;
        let http = builder.build().map_err(|error| Error::from_transport(address, &error))?;
        Ok(Self {
            address: address.clone(),
            base_url,
            token: token.map(str::to_owned),
            timeout: DEFAULT_TIMEOUT,
            actor: None,
            is_forced: false,
            allows_plain_text: false,
            http,
            tls_pool: None,
        })
    }

    /// Sets which certificates to trust for an `https://` address. The agent speaks TLS 1.3.
    #[must_use]
    pub fn with_tls(self, config: rustls::ClientConfig) -> Self {
        Self { tls_pool: Some(TlsPool::new(config)), ..self }
    }

    /// Lets the token travel to another host without TLS, where anyone on the path can read it.
    #[must_use]
    pub fn with_plain_text(self, allows_plain_text: bool) -> Self {
        Self { allows_plain_text, ..self }
    }

    /// Sets the time limit of a request, 60 s by default. For a stream it applies until the response starts.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Names this client's writes of rows in the history. `actor` has up to 63 printable ASCII characters.
    #[must_use]
    pub fn with_actor(self, actor: Option<&str>) -> Self {
        Self { actor: actor.map(str::to_owned), ..self }
    }

    /// Exempts this client's writes from the agent's `max-route-removal`.
    #[must_use]
    pub fn with_force(self, is_forced: bool) -> Self {
        Self { is_forced, ..self }
    }

    /// Returns the agent's address.
    pub fn get_address(&self) -> &ApiAddress {
        &self.address
    }

    /// Commits `changes` as one transaction and returns the owner's highest version once they are durable.
    pub async fn commit_transaction(&self, changes: &[Change]) -> Result<u64, Error> {
        #[derive(Serialize)]
        struct Body<'a> {
            changes: &'a [Change],
        }
        self.write(self.build_request(Method::POST, &["v1", "transactions"]).json(&Body { changes })).await
    }

    /// Commits a transaction that is already encoded as `{"changes": [...]}`. The agent alone validates it.
    pub async fn commit_json(&self, body: impl Into<Bytes>) -> Result<u64, Error> {
        self.write_json(Method::POST, &["v1", "transactions"], body.into()).await
    }

    /// Creates or replaces one row.
    pub async fn put_instance(&self, row: &Row) -> Result<u64, Error> {
        self.write(self.build_request(Method::PUT, &["v1", "instances", check_segment(&row.id)?]).json(row)).await
    }

    /// Deletes one row if it exists.
    pub async fn delete_instance(&self, id: &str) -> Result<u64, Error> {
        self.commit_transaction(&[Change::Delete { id: id.to_owned() }]).await
    }

    /// Sets the state of the rows with `ids` to stopped and keeps their other fields, in one transaction.
    ///
    /// It fails with status 400 if one of them does not exist.
    pub async fn stop_instances(&self, ids: &[String]) -> Result<u64, Error> {
        self.write(self.build_request(Method::POST, &["v1", "stop"]).json(&crate::IdList { ids: ids.to_vec() })).await
    }

    /// Makes the node's rows equal to `instances`, in one transaction.
    pub async fn replace_instances(&self, instances: &[Row]) -> Result<u64, Error> {
        #[derive(Serialize)]
        struct Body<'a> {
            instances: &'a [Row],
        }
        self.write(self.build_request(Method::PUT, &["v1", "instances"]).json(&Body { instances })).await
    }

    /// Like [`Self::replace_instances`], for a body that is already encoded as `{"instances": [...]}`.
    pub async fn replace_json(&self, body: impl Into<Bytes>) -> Result<u64, Error> {
        self.write_json(Method::PUT, &["v1", "instances"], body.into()).await
    }

    /// Makes the node's instances unroutable in the whole fleet, or routable again.
    pub async fn set_drained(&self, drained: bool) -> Result<u64, Error> {
        Ok(self.fetch::<WriteResult>(self.build_request(get_switch_method(drained), &["v1", "drain"])).await?.version)
    }

    /// Waits up to `timeout` until every member's lookups show the agent's own changes up to `version`, or all of them.
    ///
    /// It returns earlier if only `max_unreachable_count` dead members remain; see [`Propagation::has_arrived`].
    pub async fn wait_for_propagation(
        &self,
        version: Option<u64>,
        timeout: Duration,
        max_unreachable_count: usize,
    ) -> Result<Propagation, Error> {
        let request = self.build_request(Method::GET, &["v1", "propagation"]).query(&[("version", version)]);
        let request = request.query(&[("timeout_seconds", timeout.as_secs_f64())]);
        self.extend_timeout(timeout).fetch(request.query(&[("allow_unreachable", max_unreachable_count)])).await
    }

    /// Returns up to `limit` routable instances of `app`, nearest first.
    pub async fn get_routes(&self, app: &str, limit: usize, allow_stale: bool) -> Result<Routes, Error> {
        self.select_routes(app, &RouteSelection::default(), limit, allow_stale).await
    }

    /// Like [`Self::get_routes`], with filters, a policy or a key.
    pub async fn select_routes(
        &self,
        app: &str,
        selection: &RouteSelection,
        limit: usize,
        allow_stale: bool,
    ) -> Result<Routes, Error> {
        let request =
            self.build_request(Method::GET, &["v1", "routes", check_segment(app)?]).query(&selection.to_parameters());
        let request = request.query(&[("limit", limit)]).query(&[("stale", allow_stale)]);
        match selection.wait {
            Some(wait) => self.extend_timeout(wait).fetch(request).await,
            None => self.fetch(request).await,
        }
    }

    /// Returns the app of `host`. It fails with the status 404 if no row lists the host, and with 409 if two apps do.
    pub async fn resolve_host(&self, host: &str, allow_stale: bool) -> Result<HostApp, Error> {
        let request = self.build_request(Method::GET, &["v1", "hosts", check_segment(host)?]);
        self.fetch(request.query(&[("stale", allow_stale)])).await
    }

    /// Streams the rows that match `filter`, routable or not.
    pub async fn list_instances(&self, filter: &InstanceFilter) -> Result<JsonLines<Instance>, Error> {
        self.open_stream(self.build_request(Method::GET, &["v1", "instances"]).query(filter)).await
    }

    /// Streams the changes to `app`, or to every app, after the current rows if `snapshot` is true.
    pub async fn watch_changes(&self, app: Option<&str>, snapshot: bool) -> Result<JsonLines<WatchEvent>, Error> {
        let request = self.build_request(Method::GET, &["v1", "watch"]);
        self.open_stream(request.query(&[("app", app)]).query(&[("snapshot", snapshot)])).await
    }

    /// Continues a watch of `app` after the line that had `cursor`, or starts with [`WatchEvent::Reset`].
    pub async fn resume_watch(&self, app: Option<&str>, cursor: &str) -> Result<JsonLines<WatchEvent>, Error> {
        let request = self.build_request(Method::GET, &["v1", "watch"]);
        self.open_stream(request.query(&[("app", app), ("after", Some(cursor))])).await
    }

    /// Streams the recorded changes that match `filter`, oldest first.
    pub async fn list_history(&self, filter: &HistoryFilter) -> Result<JsonLines<HistoryLine>, Error> {
        self.open_stream(self.build_request(Method::GET, &["v1", "history"]).query(filter)).await
    }

    /// Writes the node's rows as they were at an earlier version. It fails with status 409 if the history is too short.
    pub async fn revert_rows(&self, revert: &Revert) -> Result<RevertResult, Error> {
        self.fetch(self.add_write_options(self.build_request(Method::POST, &["v1", "revert"]).json(revert))).await
    }

    /// Returns the agent's state. This succeeds before the agent is ready.
    pub async fn get_status(&self) -> Result<Status, Error> {
        self.fetch(self.build_request(Method::GET, &["v1", "status"])).await
    }

    /// Succeeds if the agent is ready and its table is fresh.
    pub async fn check_ready(&self) -> Result<(), Error> {
        self.send(self.build_request(Method::GET, &["v1", "ready"])).await.map(drop)
    }

    /// Returns all known servers.
    pub async fn get_members(&self) -> Result<Vec<Member>, Error> {
        Ok(self.fetch::<Members>(self.build_request(Method::GET, &["v1", "members"])).await?.members)
    }

    /// Purges a dead member and its rows from the whole fleet.
    pub async fn remove_member(&self, node: &str) -> Result<(), Error> {
        self.send(self.build_request(Method::DELETE, &["v1", "members", check_segment(node)?])).await.map(drop)
    }

    /// Deletes this server's rows, removes it from the fleet and ends its agent.
    pub async fn leave_fleet(&self) -> Result<(), Error> {
        self.send(self.build_request(Method::POST, &["v1", "leave"])).await.map(drop)
    }

    /// Makes this agent ignore the rows of `node`, or use them again.
    pub async fn set_muted(&self, node: &str, muted: bool) -> Result<(), Error> {
        self.send(self.build_request(get_switch_method(muted), &["v1", "members", check_segment(node)?, "mute"]))
            .await
            .map(drop)
    }

    /// Returns all known regions with their links, nearest first.
    pub async fn get_regions(&self) -> Result<Vec<Region>, Error> {
        Ok(self.fetch::<Regions>(self.build_request(Method::GET, &["v1", "regions"])).await?.regions)
    }

    /// Returns the most recently rejected updates.
    pub async fn get_quarantine(&self) -> Result<Quarantine, Error> {
        self.fetch(self.build_request(Method::GET, &["v1", "quarantine"])).await
    }

    /// Explains why the instances with `id` are or are not routed.
    pub async fn explain_instance(&self, id: &str) -> Result<Explanation, Error> {
        self.fetch(self.build_request(Method::GET, &["v1", "explain", check_segment(id)?])).await
    }

    /// Explains why up to `limit` instances of `app` are or are not routed.
    pub async fn explain_app(&self, app: &str, limit: usize) -> Result<Explanation, Error> {
        self.fetch(
            self.build_request(Method::GET, &["v1", "apps", check_segment(app)?, "explain"]).query(&[("limit", limit)]),
        )
        .await
    }

    /// Returns up to `limit` apps whose name contains `search`.
    pub async fn search_apps(&self, search: &str, limit: usize) -> Result<Apps, Error> {
        let request = self.build_request(Method::GET, &["v1", "apps"]);
        self.fetch(request.query(&[("search", search)]).query(&[("limit", limit)])).await
    }

    /// Counts changes for `duration` and returns the `limit` owners and apps with the most.
    pub async fn get_top(&self, duration: Duration, limit: usize) -> Result<Top, Error> {
        let request = self.build_request(Method::GET, &["v1", "top"]);
        self.extend_timeout(duration)
            .fetch(request.query(&[("seconds", duration.as_secs_f64())]).query(&[("limit", limit)]))
            .await
    }

    /// Asks every live node to compare its table with this agent's, and waits up to `timeout` for the answers.
    pub async fn run_survey(&self, timeout: Duration) -> Result<Survey, Error> {
        let request = self.build_request(Method::POST, &["v1", "survey"]);
        self.extend_timeout(timeout).fetch(request.query(&[("seconds", timeout.as_secs_f64())])).await
    }

    /// Returns the metrics in the Prometheus text format.
    pub async fn get_metrics(&self) -> Result<String, Error> {
        let response = self.send(self.build_request(Method::GET, &["metrics"])).await?;
        Ok(String::from_utf8_lossy(&self.read_body(response).await?).into_owned())
    }

    /// Returns a client for a request that the agent answers only after `delay`.
    fn extend_timeout(&self, delay: Duration) -> Self {
        self.clone().with_timeout(self.timeout.saturating_add(delay))
    }

    fn build_request(&self, method: Method, path_segments: &[&str]) -> RequestBuilder {
        let mut url = self.base_url.clone();
        url.path_segments_mut().expect("an http URL has a path").extend(path_segments);
        let request = self.http.request(method, url);
        match &self.token {
            Some(token) => request.bearer_auth(token),
            None => request,
        }
    }

    async fn write_json(&self, method: Method, path_segments: &[&str], body: Bytes) -> Result<u64, Error> {
        self.write(self.build_request(method, path_segments).header(CONTENT_TYPE, "application/json").body(body)).await
    }

    fn add_write_options(&self, request: RequestBuilder) -> RequestBuilder {
        let request = if self.is_forced { request.query(&[("force", true)]) } else { request };
        self.actor.iter().fold(request, |request, actor| request.header(ACTOR_HEADER, actor))
    }

    async fn write(&self, request: RequestBuilder) -> Result<u64, Error> {
        match self.fetch(self.add_write_options(request)).await? {
            WriteResult { version, dropped_metadata_count: 0 } => Ok(version),
            WriteResult { version, dropped_metadata_count } => {
                Err(Error::MetadataDropped { version, row_count: dropped_metadata_count })
            }
        }
    }

    async fn fetch<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T, Error> {
        let body = self.read_body(self.send(request).await?).await?;
        serde_json::from_slice(&body).map_err(|error| Error::from_decode(&self.address, error))
    }

    async fn open_stream<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<JsonLines<T>, Error> {
        Ok(JsonLines::new(self.address.clone(), self.send(request).await?))
    }

    async fn read_body(&self, response: Response) -> Result<Bytes, Error> {
        self.run_with_timeout(async {
            response.bytes().await.map_err(|error| Error::from_transport(&self.address, &error))
        })
        .await
    }

    async fn run_with_timeout<T>(&self, operation: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        let Ok(result) = tokio::time::timeout(self.timeout, operation).await else {
            let cause = format!("no response within {:?}", self.timeout);
            return Err(Error::Transport { address: self.address.clone(), cause });
        };
        result
    }

    async fn transmit_request(&self, request: RequestBuilder) -> Result<Response, Error> {
        let refuse = |cause: &str| Err(Error::Connect { address: self.address.clone(), cause: cause.to_owned() });
        match (&self.address, &self.tls_pool) {
            (ApiAddress::Tls(_), Some(pool)) => Box::pin(pool.send_request(&self.address, request)).await,
            (ApiAddress::Tls(_), None) => refuse("an https:// address needs Client::with_tls"),
            (address, _) if self.token.is_some() && !self.allows_plain_text && address.is_remote_plain_text() => {
                refuse("the token would cross the network in plain text: use https://, or Client::with_plain_text")
            }
            (address, _) => request.send().await.map_err(|error| Error::from_transport(address, &error)),
        }
    }

    async fn send(&self, request: RequestBuilder) -> Result<Response, Error> {
        let response = self.run_with_timeout(self.transmit_request(request)).await?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let retry_after = response.headers().get(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
        let ErrorBody { error } = serde_json::from_slice(&self.read_body(response).await?)
            .map_err(|_| Error::from_decode(&self.address, format!("HTTP status {status} without an error object")))?;
        let retry_after = retry_after.map(Duration::from_secs);
        Err(Error::Api { status: status.as_u16(), code: error.code, message: error.message, retry_after })
    }
}

/// Refuses, as the agent would, a `name` that cannot be a path segment. A URL drops `.`, `..`, tabs and line ends, so the
/// request would reach another endpoint or name.
fn check_segment(name: &str) -> Result<&str, Error> {
    if matches!(name, "." | "..") || name.contains(['\t', '\n', '\r']) {
        let message = format!("name {name:?} is invalid: expected letters, digits and hyphens");
        return Err(Error::Api { status: 400, code: "invalid".into(), message, retry_after: None });
    }
    Ok(name)
}

fn get_switch_method(enabled: bool) -> Method {
    if enabled { Method::PUT } else { Method::DELETE }
}
