//! The query string of `GET /v1/routes/{app}`.

use utoipa::IntoParams;
use zroute_proto::limits::MAX_METADATA_BYTES;
use zroute_table::Selection;

use super::error::{ApiError, ApiResult, quote_value};
use super::parameters::{parse_limit, parse_optional_name};

const DEFAULT_LIMIT: usize = 8;
const MAX_KEY_BYTES: usize = 1024;

#[derive(Default, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct RouteParameters {
    /// The highest number of routes. The default is 8.
    limit: Option<usize>,
    /// Whether to return the last known routes, rather than 503, when the answer is stale.
    stale: Option<bool>,
    /// Only instances in this region.
    region: Option<String>,
    /// Only instances with this id.
    id: Option<String>,
    /// Orders each region's instances by this text of up to 1,024 bytes, in the same way on every node.
    key: Option<String>,
    /// Only instances whose metadata has this value for `KEY`. It may be repeated with other keys.
    #[param(rename = "metadata.KEY", value_type = Option<String>)]
    metadata: Vec<(String, String)>,
}

impl RouteParameters {
    /// An empty `region`, `id` or `key` counts as absent.
    pub(super) fn parse(query: &str) -> ApiResult<Self> {
        let (mut parameters, mut metadata_byte_count) = (Self::default(), 0);
        for (name, value) in form_urlencoded::parse(query.as_bytes()) {
            let create_error = |problem: &str| {
                ApiError::invalid(format!(
                    "parameter {} is invalid: {problem}",
                    quote_value(&format!("{name}={value}"))
                ))
            };
            let is_repeated = match &*name {
                "limit" => {
                    let limit = value.parse().map_err(|_| create_error("expected a positive integer"))?;
                    parameters.limit.replace(parse_limit(Some(limit), DEFAULT_LIMIT)?).is_some()
                }
                "stale" => {
                    let stale = value.parse().map_err(|_| create_error("expected true or false"))?;
                    parameters.stale.replace(stale).is_some()
                }
                "region" => replace_name(&mut parameters.region, &name, &value)?,
                "id" => replace_name(&mut parameters.id, &name, &value)?,
                "key" if value.len() > MAX_KEY_BYTES => {
                    return Err(create_error(&format!("a key has at most {MAX_KEY_BYTES} bytes")));
                }
                "key" => parameters.key.replace(value.to_string()).is_some(),
                _ => {
                    let Some(key) = name.strip_prefix("metadata.").filter(|key| !key.is_empty()) else {
                        return Err(create_error("expected limit, stale, region, id, key or metadata.KEY"));
                    };
                    metadata_byte_count += key.len() + value.len();
                    if metadata_byte_count > MAX_METADATA_BYTES {
                        return Err(create_error(&format!("metadata has at most {MAX_METADATA_BYTES} bytes")));
                    }
                    let is_repeated = parameters.metadata.iter().any(|(other_key, _)| other_key == key);
                    parameters.metadata.push((key.to_owned(), value.to_string()));
                    is_repeated
                }
            };
            if is_repeated {
                return Err(create_error("it is repeated"));
            }
        }
        Ok(parameters)
    }

    pub(super) fn get_limit(&self) -> usize {
        self.limit.unwrap_or(DEFAULT_LIMIT)
    }

    pub(super) fn allows_stale(&self) -> bool {
        self.stale == Some(true)
    }

    pub(super) fn with_selection<T>(&self, look_up: impl FnOnce(&Selection<'_>) -> T) -> T {
        let metadata: Vec<_> = self.metadata.iter().map(|(key, value)| (key.as_str(), value.as_str())).collect();
        let mut selection = Selection::default().with_metadata(&metadata);
        selection.region = self.region.as_deref();
        selection.id = self.id.as_deref();
        selection.key = self.key.as_deref().filter(|key| !key.is_empty()).map(str::as_bytes);
        look_up(&selection)
    }
}

/// Returns whether `field` already had a value.
fn replace_name(field: &mut Option<String>, parameter: &str, value: &str) -> ApiResult<bool> {
    Ok(std::mem::replace(field, parse_optional_name(parameter, Some(value.to_owned()))?).is_some())
}
