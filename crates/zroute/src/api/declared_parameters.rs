//! Refuses every query parameter that an endpoint's OpenAPI operation does not declare.
//!
//! It wraps the whole router, so a handler without parameters cannot ignore one, such as a filter on a write.

use std::sync::Arc;

use axum::extract::{MatchedPath, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use utoipa::openapi::RefOr;
use utoipa::openapi::path::{Operation, Parameter, ParameterIn, Paths};

use super::error::{ApiError, ApiResult, quote_value};

/// In a declared name, stands for any key.
const KEY_PLACEHOLDER: &str = "KEY";

pub(super) async fn check_query(
    State(paths): State<Arc<Paths>>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    // A method without an operation gets 405 from `next`.
    if let Some(query) = request.uri().query()
        && let Some(operation) = find_operation(&paths, path.as_str(), request.method())
    {
        let declared_names = Vec::from_iter(operation.parameters.iter().flatten().filter_map(get_query_name));
        let is_declared = |name: &str| declared_names.iter().any(|declared| matches_name(declared, name));
        if let Some((name, value)) = form_urlencoded::parse(query.as_bytes()).find(|(name, _)| !is_declared(name)) {
            let accepted = if declared_names.is_empty() { "none".to_owned() } else { declared_names.join(", ") };
            let (parameter, method, path) = (quote_value(&format!("{name}={value}")), request.method(), path.as_str());
            return Err(ApiError::invalid(format!(
                "unknown query parameter {parameter}: {method} {path} accepts {accepted}"
            )));
        }
    }
    Ok(next.run(request).await)
}

fn find_operation<'a>(paths: &'a Paths, path: &str, method: &Method) -> Option<&'a Operation> {
    let item = paths.paths.get(path)?;
    match *method {
        Method::GET | Method::HEAD => item.get.as_ref(),
        Method::PUT => item.put.as_ref(),
        Method::POST => item.post.as_ref(),
        Method::PATCH => item.patch.as_ref(),
        Method::DELETE => item.delete.as_ref(),
        _ => None,
    }
}

fn get_query_name(parameter: &RefOr<Parameter>) -> Option<&str> {
    match parameter {
        RefOr::T(Parameter { name, parameter_in: ParameterIn::Query, .. }) => Some(name),
        _ => None,
    }
}

fn matches_name(declared: &str, name: &str) -> bool {
    declared.strip_suffix(KEY_PLACEHOLDER).map_or(declared == name, |prefix| name.starts_with(prefix))
}
