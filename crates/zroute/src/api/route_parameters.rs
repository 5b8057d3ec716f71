//! The query string of `GET /v1/routes/{app}`.

use std::time::Duration;

use utoipa::IntoParams;
use zroute_client::MAX_WAIT_TIMEOUT;
use zroute_proto::limits::MAX_METADATA_BYTES;
use zroute_table::{MAX_REGIONS, Selection, Split};

use super::error::{ApiError, ApiResult, quote_value};
use super::parameters::{parse_limit, parse_name, parse_optional_name};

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
    /// Only instances in these regions, separated by commas.
    #[param(value_type = Option<String>)]
    regions: Option<Vec<String>>,
    /// Only instances with this id.
    id: Option<String>,
    /// Only instances with this named port. Their addresses then have its number.
    port: Option<String>,
    /// The nearest regions count as one until they have this many routes.
    min_routes: Option<usize>,
    /// `KEY:VALUE:PERCENT`: that share of the requests, or of the keys, gets the instances with the metadata entry.
    split: Option<String>,
    /// Whether the instances of a server that has been silent for 3.5 s come last in their region.
    avoid_overdue: Option<bool>,
    /// Whether to return the `starting` and `suspended` instances instead of the routes.
    startable: Option<bool>,
    /// How long to wait for a first route, at most 60.
    #[param(value_type = Option<f64>)]
    wait_seconds: Option<Duration>,
    /// Orders each region's instances by this key of up to 1,024 bytes, in the same way on every node.
    #[param(value_type = Option<String>)]
    key: Option<Vec<u8>>,
    /// Only instances whose metadata has this value for `KEY`. It may be repeated with other keys.
    #[param(rename = "metadata.KEY", value_type = Option<String>)]
    metadata: Vec<(String, String)>,
}

impl RouteParameters {
    /// An empty `region`, `id`, `port` or `key` counts as absent.
    pub(super) fn parse(query: &str) -> ApiResult<Self> {
        let (mut parameters, mut metadata_byte_count) = (Self::default(), 0);
        for pair in query.split('&') {
            let Some((name, value)) = form_urlencoded::parse(pair.as_bytes()).next() else { continue };
            let create_error = |problem: &str| {
                ApiError::invalid(format!(
                    "parameter {} is invalid: {problem}",
                    quote_value(&format!("{name}={value}"))
                ))
            };
            let parse_boolean = || value.parse().map_err(|_| create_error("expected true or false"));
            let parse_count = || value.parse().map_err(|_| create_error("expected a positive integer"));
            let is_repeated = match &*name {
                "limit" => parameters.limit.replace(parse_limit(Some(parse_count()?), DEFAULT_LIMIT)?).is_some(),
                "min_routes" => parameters.min_routes.replace(parse_count()?).is_some(),
                "stale" => parameters.stale.replace(parse_boolean()?).is_some(),
                "avoid_overdue" => parameters.avoid_overdue.replace(parse_boolean()?).is_some(),
                "startable" => parameters.startable.replace(parse_boolean()?).is_some(),
                "region" => replace_name(&mut parameters.region, &name, &value)?,
                "id" => replace_name(&mut parameters.id, &name, &value)?,
                "port" => replace_name(&mut parameters.port, &name, &value)?,
                "regions" if value.split(',').count() > MAX_REGIONS => {
                    return Err(create_error(&format!("expected at most {MAX_REGIONS} regions")));
                }
                "regions" => {
                    let names = value.split(',').map(|region| parse_name("regions", region));
                    parameters.regions.replace(names.collect::<ApiResult<_>>()?).is_some()
                }
                "split" if Split::parse(&value).is_none() => {
                    return Err(create_error(
                        "expected KEY:VALUE:PERCENT with an integer from 0 to 100, such as release:v2:5",
                    ));
                }
                "split" => parameters.split.replace(value.to_string()).is_some(),
                "wait_seconds" => {
                    let wait = value.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
                    let problem = || create_error(&format!("expected 0 to {}", MAX_WAIT_TIMEOUT.as_secs()));
                    parameters
                        .wait_seconds
                        .replace(wait.filter(|wait| *wait <= MAX_WAIT_TIMEOUT).ok_or_else(problem)?)
                        .is_some()
                }
                "key" => {
                    let key = decode_value_bytes(pair);
                    if key.len() > MAX_KEY_BYTES {
                        return Err(create_error(&format!("a key has at most {MAX_KEY_BYTES} bytes")));
                    }
                    parameters.key.replace(key).is_some()
                }
                _ => {
                    let Some(key) = name.strip_prefix("metadata.").filter(|key| !key.is_empty()) else {
                        return Err(create_error("expected a filter such as metadata.KEY"));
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

    pub(super) fn get_wait(&self) -> Duration {
        self.wait_seconds.unwrap_or_default()
    }

    pub(super) fn with_selection<T>(&self, look_up: impl FnOnce(&Selection<'_>) -> T) -> T {
        let metadata: Vec<_> = self.metadata.iter().map(|(key, value)| (key.as_str(), value.as_str())).collect();
        let regions = self.regions.as_ref().map(|names| Vec::from_iter(names.iter().map(String::as_str)));
        let mut selection = Selection::default().with_metadata(&metadata).with_min_routes(self.min_routes.unwrap_or(0));
        selection.region = self.region.as_deref();
        selection.regions = regions.as_deref();
        selection.id = self.id.as_deref();
        selection.port = self.port.as_deref();
        selection.split = self.split.as_deref().and_then(Split::parse);
        selection.avoid_overdue = self.avoid_overdue == Some(true);
        selection.startable = self.startable == Some(true);
        selection.key = self.key.as_deref().filter(|key| !key.is_empty());
        look_up(&selection)
    }
}

/// Returns the value of `NAME=VALUE`. Unlike `form_urlencoded`, it keeps bytes that are not UTF-8.
fn decode_value_bytes(pair: &str) -> Vec<u8> {
    let value = pair.split_once('=').map_or("", |(_, value)| value);
    percent_encoding::percent_decode_str(&value.replace('+', " ")).collect()
}

/// Returns whether `field` already had a value.
fn replace_name(field: &mut Option<String>, parameter: &str, value: &str) -> ApiResult<bool> {
    Ok(std::mem::replace(field, parse_optional_name(parameter, Some(value.to_owned()))?).is_some())
}
