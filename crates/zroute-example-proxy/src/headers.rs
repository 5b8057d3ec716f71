//! The request and response headers that the proxy reads or removes.

use hyper::header::{
    CONNECTION, EXPECT, HOST, HeaderMap, HeaderName, PROXY_AUTHORIZATION, TE, TRANSFER_ENCODING, UPGRADE,
};

pub(crate) fn get_host(headers: &HeaderMap) -> &str {
    headers.get(HOST).and_then(|host| host.to_str().ok()).unwrap_or_default()
}

/// Returns the app of a `host` that is `APP` or `APP.DOMAIN`, with an optional port.
///
/// The first label of any other name is no app: `www.acme.com` must not reach whoever owns the app `www`.
pub(crate) fn get_app<'a>(host: &'a str, domain: Option<&str>) -> Option<&'a str> {
    let name = host.split(':').next()?.trim_end_matches('.');
    let (app, suffix) = name.split_once('.').unwrap_or((name, ""));
    let is_served =
        suffix.is_empty() || domain.is_some_and(|domain| domain.trim_matches('.').eq_ignore_ascii_case(suffix));
    (is_served && !app.is_empty()).then_some(app)
}

/// Removes the headers that apply to one connection only (RFC 9110, section 7.6.1).
pub(crate) fn remove_hop_by_hop_headers(headers: &mut HeaderMap) {
    let listed_names: Vec<HeaderName> = headers
        .get_all(CONNECTION)
        .iter()
        .flat_map(|value| value.to_str().unwrap_or_default().split(','))
        .filter_map(|name| name.trim().parse().ok())
        .filter(|name| name != HOST)
        .collect();
    let keep_alive = HeaderName::from_static("keep-alive");
    let fixed_names = [CONNECTION, EXPECT, keep_alive, PROXY_AUTHORIZATION, TE, TRANSFER_ENCODING, UPGRADE];
    for name in listed_names.iter().chain(&fixed_names) {
        headers.remove(name);
    }
}
