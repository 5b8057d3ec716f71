//! Decides which requests are served: the bearer tokens, the client's user, and the checks that keep foreign web pages out.

use std::net::IpAddr;
use std::sync::{Arc, PoisonError, RwLock};

use axum::http::header::{AUTHORIZATION, HOST, ORIGIN};
use axum::http::{HeaderMap, Method, Request, StatusCode};
use subtle::ConstantTimeEq;
use tokio_rustls::rustls::ServerConfig;

use super::client_connection::create_disconnected_error;
use super::error::{ApiError, ApiResult, quote_value};
use super::loopback_user::{TcpClient, authorize_user};
use crate::agent::Agent;
use crate::config::{TokenScope, Tokens};

/// The type of socket on which a request arrived.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SocketKind {
    /// With TLS, or from this host.
    Tcp,
    /// Without TLS, from another host.
    RemotePlainText,
    Unix,
}

pub(crate) struct AccessPolicy {
    tokens: RwLock<Tokens>,
    tls_config: RwLock<Option<Arc<ServerConfig>>>,
    /// Whether clients on other hosts are served without TLS.
    allows_plain_text: bool,
}

impl AccessPolicy {
    pub(crate) fn new(tokens: Tokens, tls_config: Option<Arc<ServerConfig>>, allows_plain_text: bool) -> Self {
        Self { tokens: RwLock::new(tokens), tls_config: RwLock::new(tls_config), allows_plain_text }
    }

    pub(super) fn get_tls_config(&self) -> Option<Arc<ServerConfig>> {
        self.tls_config.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub(crate) fn set_tls_config(&self, config: Arc<ServerConfig>) {
        *self.tls_config.write().unwrap_or_else(PoisonError::into_inner) = Some(config);
    }

    pub(crate) fn get_tokens(&self) -> Tokens {
        self.tokens.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub(crate) fn set_tokens(&self, tokens: Tokens) {
        *self.tokens.write().unwrap_or_else(PoisonError::into_inner) = tokens;
    }

    /// Checks the user who writes over TCP if no token is set. The file's mode has admitted the user of a Unix socket.
    pub(super) async fn check_user(
        &self,
        agent: &Agent,
        method: &Method,
        tcp_client: Option<&TcpClient>,
    ) -> ApiResult<()> {
        let needs_user = !method.is_safe() && self.tokens.read().unwrap_or_else(PoisonError::into_inner).is_empty();
        let Some(client) = tcp_client.filter(|_| needs_user) else { return Ok(()) };
        let refuse = |cause: anyhow::Error| {
            create_forbidden_error(format!(
                "without api-token-file, only root, the agent's user and the members of its primary group may write: {cause:#}"
            ))
        };
        let user_id = client.find_user().map_err(refuse)?.ok_or_else(create_disconnected_error)?;
        authorize_user(user_id, &agent.known_users).await.map_err(refuse)
    }

    pub(super) fn check_request<B>(&self, request: &Request<B>, socket_kind: SocketKind) -> ApiResult<()> {
        if socket_kind == SocketKind::RemotePlainText && !self.allows_plain_text {
            return Err(create_forbidden_error(
                "a request from another host needs TLS, unless the agent has allow-plain-text; replace any token that it carried",
            ));
        }
        let (headers, path) = (request.headers(), request.uri().path());
        let tokens = self.tokens.read().unwrap_or_else(PoisonError::into_inner);
        // After DNS rebinding a page is same-origin, and only its host name reveals it. Such a page has no token and
        // cannot reach a Unix socket, so in those cases any name may lead to the agent.
        let checks_host = socket_kind != SocketKind::Unix && tokens.is_empty();
        let host = headers.get(HOST).map(|host| host.to_str().unwrap_or("?"));
        if let Some(host) = host.filter(|host| checks_host && !is_address_or_localhost(host)) {
            let host = quote_value(host);
            return Err(create_forbidden_error(format!(
                "Host {host} is refused: use an IP address or localhost, or set api-token-file"
            )));
        }
        // The status page's files hold no data. The page asks for the token and sends it with its own requests.
        if request.method() == Method::GET && (path == "/" || path.starts_with("/assets/")) {
            return Ok(());
        }
        if authenticate_request(&tokens, headers, socket_kind)? == TokenScope::Read && !request.method().is_safe() {
            let method = quote_value(request.method().as_str());
            return Err(create_forbidden_error(format!("the token of api-read-token-file does not permit {method}")));
        }
        check_origin(headers, host)
    }
}

/// Returns the scope of the request's token. The lowest scope applies if a reload has made two tokens equal.
fn authenticate_request(tokens: &Tokens, headers: &HeaderMap, socket_kind: SocketKind) -> ApiResult<TokenScope> {
    let credentials = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    let actual = credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")).map(|(_, token)| token.trim());
    let is_match = |expected: &str| actual.is_some_and(|actual| actual.as_bytes().ct_eq(expected.as_bytes()).into());
    if let Some((&scope, _)) = tokens.iter().find(|(_, expected)| is_match(expected)) {
        return Ok(scope);
    }
    let requires_token = match socket_kind {
        SocketKind::Tcp | SocketKind::RemotePlainText => !tokens.is_empty(),
        SocketKind::Unix => tokens.contains_key(&TokenScope::Write),
    };
    let message = match actual {
        _ if !requires_token => return Ok(TokenScope::Write),
        Some(_) => "the bearer token matches neither the agent's api-token-file nor its api-read-token-file",
        None => "the request needs the header \"Authorization: Bearer TOKEN\"",
    };
    Err(ApiError::new(StatusCode::UNAUTHORIZED, "unauthorized", message))
}

fn create_forbidden_error(message: impl ToString) -> ApiError {
    ApiError::new(StatusCode::FORBIDDEN, "forbidden", message)
}

fn is_address_or_localhost(host: &str) -> bool {
    let name = match host.rsplit_once(':') {
        Some((name, port)) if port.bytes().all(|byte| byte.is_ascii_digit()) => name,
        _ => host,
    };
    name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok() || name.eq_ignore_ascii_case("localhost")
}

/// Browsers send `Origin` with every write and every readable cross-origin request, and `Sec-Fetch-Site` with the rest.
fn check_origin(headers: &HeaderMap, host: Option<&str>) -> ApiResult<()> {
    if let Some(origin) = headers.get(ORIGIN) {
        let origin = origin.to_str().unwrap_or("?");
        let authority = origin.strip_prefix("http://").or(origin.strip_prefix("https://"));
        if !authority.zip(host).is_some_and(|(authority, host)| authority.eq_ignore_ascii_case(host)) {
            return Err(create_forbidden_error(format!("requests from Origin {} are refused", quote_value(origin))));
        }
    }
    match headers.get("sec-fetch-site") {
        Some(site) if site != "same-origin" && site != "none" => {
            Err(create_forbidden_error("requests from another origin are refused"))
        }
        _ => Ok(()),
    }
}
