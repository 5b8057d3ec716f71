//! The read-only status page. Its files are compiled in and hold no data, so they need no token; the page reads the API.

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::routing::get;

/// Allows only the page's own files and requests, so that text from a row or a rejected update can never run or load.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
                      base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// Each file's path, media type and content.
const FILES: [(&str, &str, &str); 14] = [
    ("/", "text/html; charset=utf-8", include_str!("assets/index.html")),
    ("/assets/icon.svg", "image/svg+xml", include_str!("assets/icon.svg")),
    ("/assets/style.css", "text/css; charset=utf-8", include_str!("assets/style.css")),
    ("/assets/api.js", JAVASCRIPT, include_str!("assets/api.js")),
    ("/assets/apps.js", JAVASCRIPT, include_str!("assets/apps.js")),
    ("/assets/dom.js", JAVASCRIPT, include_str!("assets/dom.js")),
    ("/assets/history.js", JAVASCRIPT, include_str!("assets/history.js")),
    ("/assets/location.js", JAVASCRIPT, include_str!("assets/location.js")),
    ("/assets/main.js", JAVASCRIPT, include_str!("assets/main.js")),
    ("/assets/polling.js", JAVASCRIPT, include_str!("assets/polling.js")),
    ("/assets/regions.js", JAVASCRIPT, include_str!("assets/regions.js")),
    ("/assets/servers.js", JAVASCRIPT, include_str!("assets/servers.js")),
    ("/assets/summary.js", JAVASCRIPT, include_str!("assets/summary.js")),
    ("/assets/top.js", JAVASCRIPT, include_str!("assets/top.js")),
];

/// Returns the routes `/` and `/assets/*`.
pub(crate) fn create_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, media_type, content)| {
        let headers = [
            (CONTENT_TYPE, media_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            // An upgrade replaces all files together.
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, content)))
    })
}
