//! Routing: pick an instance, forward the request, and try the next candidate if that fails.

use std::time::Duration;

use http_body_util::{BodyExt, Either, Full, LengthLimitError, Limited};
use hyper::body::{Bytes, Incoming};
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::{Request, Response, StatusCode, Uri, Version};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use tokio::time::timeout;
use zroute_table::{LookupError, Reader, Route};

use crate::headers::{get_app, remove_hop_by_hop_headers};

/// Most instances that one request tries.
const MAX_ATTEMPTS: usize = 4;

/// A request body is buffered so that it can be sent again. A larger one gets 413.
const MAX_BODY_BYTES: usize = 1 << 20;

/// About three round trips between the most distant regions.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// Time allowed for the client's body, and for the headers of an instance's response.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(30);

/// Most idle connections kept per instance, and for how long.
const MAX_IDLE_CONNECTIONS: usize = 512;
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// Marks a response that was routed by a stale table.
const STALE_HEADER: &str = "x-zroute-stale";

/// An instance's streamed body, or the proxy's own error text.
type Body = Either<Incoming, Full<Bytes>>;

/// A response that the proxy generates itself.
struct Failure(StatusCode, String);

pub(crate) struct Proxy {
    table: Reader,
    domain: Option<String>,
    refuses_stale: bool,
    client: Client<HttpConnector, Full<Bytes>>,
}

impl Proxy {
    pub(crate) fn new(table: Reader, domain: Option<String>, refuses_stale: bool) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_TIMEOUT)
            .pool_max_idle_per_host(MAX_IDLE_CONNECTIONS)
            .build(connector);
        Self { table, domain, refuses_stale, client }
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
        let app = get_app(request.headers(), self.domain.as_deref()).ok_or_else(|| {
            Failure(
                StatusCode::BAD_REQUEST,
                "the Host header must be APP, or APP.DOMAIN with the proxy's --domain".to_owned(),
            )
        })?;

        let mut failure = Failure(StatusCode::SERVICE_UNAVAILABLE, format!("app {app:?} has no routable instance"));
        let mut failed_routes = Vec::new();
        // Each attempt reads the table again, so a retry never goes to an instance that has stopped meanwhile.
        while failed_routes.len() < MAX_ATTEMPTS
            && let (Some(route), is_stale) = self.pick_route(app, &failed_routes)?
        {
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
                    failed_routes.push(route);
                }
            }
        }
        Err(failure)
    }

    /// Returns the next candidate after `failed_routes`, and whether the table is stale.
    fn pick_route(&self, app: &str, failed_routes: &[Route]) -> Result<(Option<Route>, bool), Failure> {
        match self.table.pick_next(app, rand::random(), failed_routes) {
            Ok(route) => Ok((route, false)),
            // The agent is down or catching up. Most last known routes are still right, and a failed
            // connection leads to the next candidate.
            Err(LookupError::Stale(route)) if !self.refuses_stale => Ok((route, true)),
            Err(error) => Err(Failure(StatusCode::SERVICE_UNAVAILABLE, error.to_string())),
        }
    }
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
