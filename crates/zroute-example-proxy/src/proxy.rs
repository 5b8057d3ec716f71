//! Routing: find the app, wake it if it sleeps, pick an instance, forward the request, and try the next candidate if that fails.

use std::collections::HashMap;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use http_body_util::{BodyExt, Either, Full, LengthLimitError, Limited};
use hyper::body::{Bytes, Incoming};
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::{Request, Response, StatusCode, Uri, Version};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use tokio::time::{Instant, timeout, timeout_at};
use zroute_table::{HostMatch, LookupError, Reader, Route, Selection, State};

use crate::headers::{get_app, get_host, remove_hop_by_hop_headers};
use crate::policy::Policy;

/// Most instances that one request tries.
const MAX_ATTEMPTS: usize = 4;

/// A request body is buffered so that it can be sent again. A larger one gets 413.
const MAX_BODY_BYTES: usize = 1 << 20;

/// About three round trips between the most distant regions.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// Time allowed for the client's body, and for the headers of an instance's response.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(30);

/// Time for which a request waits for one instance to start.
const START_TIMEOUT: Duration = Duration::from_secs(10);

/// Interval at which a start is requested again while another side of the split takes the requests.
const START_RETRY_INTERVAL: Duration = Duration::from_secs(60);

/// Most idle connections kept per instance, and for how long.
const MAX_IDLE_CONNECTIONS: usize = 512;
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// Marks a response that was routed by a stale table.
const STALE_HEADER: &str = "x-zroute-stale";

/// An instance's streamed body, or the proxy's own error text.
type Body = Either<Incoming, Full<Bytes>>;

/// A response that the proxy generates itself.
struct Failure(StatusCode, String);

/// The instances that one request has tried.
#[derive(Default)]
struct FailedInstances {
    routes: Vec<Route>,
    starts: Vec<Route>,
}

impl FailedInstances {
    /// Lets the request try `instance` again after its start. It may have failed because it was being suspended.
    fn remove_route(&mut self, instance: &Route) {
        self.routes.retain(|route| (route.node(), route.id()) != (instance.node(), instance.id()));
    }
}

/// The start of an instance whose app has other routes. All requests share it.
struct BackgroundStart {
    deadline: Instant,
    retry_time: Instant,
}

pub(crate) struct Proxy {
    table: Reader,
    policy: Policy,
    client: Client<HttpConnector, Full<Bytes>>,
    /// By node, id and version.
    background_starts: Mutex<HashMap<(String, String, u64), BackgroundStart>>,
}

impl Proxy {
    pub(crate) fn new(table: Reader, policy: Policy) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_TIMEOUT)
            .pool_max_idle_per_host(MAX_IDLE_CONNECTIONS)
            .build(connector);
        Self { table, policy, client, background_starts: Mutex::default() }
    }

    pub(crate) async fn handle_request(&self, request: Request<Incoming>) -> Response<Body> {
        self.forward_request(request).await.unwrap_or_else(|Failure(status, message)| {
            let mut response = Response::new(Either::Right(Full::from(message + "\n")));
            *response.status_mut() = status;
            response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("text/plain; charset=utf-8"));
            response
        })
    }

    async fn forward_request(&self, request: Request<Incoming>) -> Result<Response<Body>, Failure> {
        let request = buffer_request(request).await?;
        let app = &self.find_app(get_host(request.headers()))?;
        let (selection, random) = (self.policy.create_selection(request.headers()), rand::random());
        let mut failures = FailedInstances::default();
        let mut failure = Failure(StatusCode::SERVICE_UNAVAILABLE, format!("app {app:?} has no routable instance"));
        // Each attempt reads the table again, so a retry never goes to an instance that has stopped meanwhile.
        for _ in 0..MAX_ATTEMPTS {
            let (Some(route), is_stale) = self.find_route(app, &selection, random, &mut failures).await? else { break };
            let result = timeout(MESSAGE_TIMEOUT, self.client.request(address_request(&request, app, &route)?)).await;
            match result
                .map_err(|_| Failure(StatusCode::GATEWAY_TIMEOUT, format!("instance {} timed out", route.id())))?
            {
                Ok(mut response) => {
                    remove_hop_by_hop_headers(response.headers_mut());
                    if is_stale {
                        response.headers_mut().insert(STALE_HEADER, HeaderValue::from_static("true"));
                    }
                    return Ok(response.map(Either::Left));
                }
                Err(error) => {
                    failure = Failure(StatusCode::BAD_GATEWAY, format!("instance {} failed: {error}", route.id()));
                    // Once connected, the instance may have acted on the request.
                    if !error.is_connect() && !request.method().is_idempotent() {
                        break;
                    }
                    failures.routes.push(route);
                }
            }
        }
        Err(failure)
    }

    /// Returns the app in lower case. The proxy's own names come first, so that no row can take another app's.
    fn find_app(&self, host: &str) -> Result<String, Failure> {
        if let Some(app) = get_app(host, self.policy.domain.as_deref()) {
            return Ok(app.to_ascii_lowercase());
        }
        match self.check_staleness(self.table.resolve_host(host))? {
            (HostMatch::App(app), _) => Ok(app.to_string()),
            (HostMatch::Unknown, false) => Err(Failure(
                StatusCode::BAD_REQUEST,
                "the Host header must be APP, APP.DOMAIN with the proxy's --domain, or a host of a row".to_owned(),
            )),
            (HostMatch::Unknown | HostMatch::Conflict, _) => Err(Failure(
                StatusCode::SERVICE_UNAVAILABLE,
                format!("no single app is known to have the host {host:?}"),
            )),
        }
    }

    /// Picks a route, for which it may have to start an instance. Returns also whether the answer is stale.
    async fn find_route(
        &self,
        app: &str,
        selection: &Selection<'_>,
        random: u64,
        failures: &mut FailedInstances,
    ) -> Result<(Option<Route>, bool), Failure> {
        let pick_route = |selection, failures: &FailedInstances| {
            self.check_staleness(self.table.pick_selected(app, selection, random, &failures.routes))
        };
        let Some(url) = &self.policy.start_url else { return pick_route(selection, failures) };
        // Each side of a split sleeps and wakes by itself, or the first to wake would get all requests.
        let side = selection.restrict_to_side(app, random);
        match self.table.pick_selected(app, &side, random, &failures.routes) {
            Ok(route @ Some(_)) => return Ok((route, false)),
            Err(LookupError::Stale(Some(_))) => return pick_route(selection, failures),
            _ => {}
        }
        if selection.split.is_some()
            && let fallback @ (Some(_), _) = pick_route(selection, failures)?
        {
            let Some((instance, deadline)) = self.start_side(url, app, &side) else { return Ok(fallback) };
            failures.remove_route(&instance);
            // The other instances stand in for a canary that is starting, but the reverse would overload it.
            if side.split.is_some_and(|split| split.percent == 0) {
                let _ = timeout_at(deadline, self.wait_for_route(app, &side, &failures.routes)).await;
            }
            return pick_route(selection, failures);
        }
        while failures.starts.len() < MAX_ATTEMPTS
            && let Some(instance) = (self.pick_startable(app, &side, &failures.starts))
                .or_else(|| self.pick_startable(app, selection, &failures.starts))
        {
            failures.remove_route(&instance);
            let start = async {
                request_start(&self.client, url, &instance).await?;
                self.wait_for_route(app, selection, &failures.routes).await;
                Some(())
            };
            if let Ok(Some(())) = timeout(START_TIMEOUT, start).await {
                break;
            }
            failures.starts.push(instance);
        }
        pick_route(selection, failures)
    }

    /// Picks an instance that `selection` admits and that can be started.
    fn pick_startable(&self, app: &str, selection: &Selection<'_>, excluded: &[Route]) -> Option<Route> {
        // With the app as the key, all proxies of a region choose the same instance.
        let mut startable = selection.with_startable().with_key(app).with_min_routes(0);
        startable.avoid_overdue = false;
        self.check_staleness(self.table.pick_selected(app, &startable, 0, excluded)).ok()?.0
    }

    /// Starts the first instance of `side` whose start has not timed out. Returns it with the result of [`Self::start_once`].
    fn start_side(&self, url: &str, app: &str, side: &Selection<'_>) -> Option<(Route, Instant)> {
        let mut timed_out = Vec::new();
        while timed_out.len() < MAX_ATTEMPTS {
            let instance = self.pick_startable(app, side, &timed_out)?;
            let deadline = self.start_once(url, &instance);
            if Instant::now() < deadline {
                return Some((instance, deadline));
            }
            timed_out.push(instance);
        }
        None
    }

    /// Requests the start of `instance` in the background, unless that was done for this version of its row within
    /// [`START_RETRY_INTERVAL`]. Returns the time until which requests may wait for it.
    fn start_once(&self, url: &str, instance: &Route) -> Instant {
        let (now, mut starts) = (Instant::now(), self.background_starts.lock().unwrap_or_else(PoisonError::into_inner));
        let key = (instance.node().to_owned(), instance.id().to_owned(), instance.version);
        let start = starts.entry(key).or_insert(BackgroundStart { deadline: now + START_TIMEOUT, retry_time: now });
        let deadline = start.deadline;
        if start.retry_time <= now {
            start.retry_time = now + START_RETRY_INTERVAL;
            starts.retain(|_, start| now < start.retry_time + START_RETRY_INTERVAL);
            let (client, url, instance) = (self.client.clone(), url.to_owned(), *instance);
            tokio::spawn(async move { timeout(START_TIMEOUT, request_start(&client, &url, &instance)).await });
        }
        deadline
    }

    /// Like [`Reader::wait_for_route_async`], but a route in `excluded` does not end the wait.
    async fn wait_for_route(&self, app: &str, selection: &Selection<'_>, excluded: &[Route]) {
        loop {
            let change = self.table.watch_app(app);
            if let Ok((Some(_), _)) = self.check_staleness(self.table.pick_selected(app, selection, 0, excluded)) {
                return;
            }
            change.await;
        }
    }

    /// Returns the answer of a lookup, and whether it is stale.
    fn check_staleness<T>(&self, result: Result<T, LookupError<T>>) -> Result<(T, bool), Failure> {
        match result {
            Ok(answer) => Ok((answer, false)),
            // The agent is down or catching up. Most last known routes are still right, and a failed
            // connection leads to the next candidate.
            Err(LookupError::Stale(answer)) if !self.policy.refuse_stale => Ok((answer, true)),
            Err(error) => Err(Failure(StatusCode::SERVICE_UNAVAILABLE, error.to_string())),
        }
    }
}

/// Asks the orchestrator to start `instance`, unless it is starting. Returns `None` if that fails.
async fn request_start(client: &Client<HttpConnector, Full<Bytes>>, url: &str, instance: &Route) -> Option<()> {
    if instance.state == State::Suspended {
        let url = url.replace("{node}", instance.node()).replace("{id}", instance.id());
        let request = Request::post(url).body(Full::default()).ok()?;
        client.request(request).await.ok().filter(|response| response.status().is_success())?;
    }
    Some(())
}

/// Reads the whole body of `request`, and prepares its headers for forwarding.
async fn buffer_request(request: Request<Incoming>) -> Result<Request<Full<Bytes>>, Failure> {
    let (mut head, body) = request.into_parts();
    head.version = Version::HTTP_11;
    remove_hop_by_hop_headers(&mut head.headers);
    match timeout(MESSAGE_TIMEOUT, Limited::new(body, MAX_BODY_BYTES).collect()).await {
        Ok(Ok(body)) => Ok(Request::from_parts(head, Full::new(body.to_bytes()))),
        Ok(Err(error)) if error.is::<LengthLimitError>() => {
            Err(Failure(StatusCode::PAYLOAD_TOO_LARGE, format!("the request body exceeds {MAX_BODY_BYTES} bytes")))
        }
        Ok(Err(error)) => Err(Failure(StatusCode::BAD_REQUEST, format!("cannot read the request body: {error}"))),
        Err(_) => Err(Failure(StatusCode::REQUEST_TIMEOUT, format!("the request body took over {MESSAGE_TIMEOUT:?}"))),
    }
}

/// Returns a copy of `request` for the instance of `app` at `route`.
fn address_request(request: &Request<Full<Bytes>>, app: &str, route: &Route) -> Result<Request<Full<Bytes>>, Failure> {
    let create_failure = || Failure(StatusCode::BAD_REQUEST, "the request target must be a path".to_owned());
    let path = request.uri().path_and_query().ok_or_else(create_failure)?.clone();
    // A stopped instance may still serve its connections after another has taken its address. The client pools them by
    // authority, and neither sends the userinfo nor connects by it.
    let authority = format!("{}:{}:{app}@{}", route.id(), route.node(), route.address);
    let uri = Uri::builder().scheme("http").authority(authority).path_and_query(path).build();
    let mut copy = request.clone();
    *copy.uri_mut() = uri.map_err(|_| create_failure())?;
    Ok(copy)
}
