//! The four xDS resources of an app: listener, route configuration, cluster and endpoints.

use envoy_types::pb::envoy::config::cluster::v3::{CircuitBreakers, Cluster, circuit_breakers, cluster};
use envoy_types::pb::envoy::config::core::v3::{
    Address, AggregatedConfigSource, ApiVersion, ConfigSource, HealthStatus, Locality, Metadata, SocketAddress,
    address, config_source, socket_address,
};
use envoy_types::pb::envoy::config::endpoint::v3 as endpoint_config;
use envoy_types::pb::envoy::config::listener::v3::{ApiListener, Listener};
use envoy_types::pb::envoy::config::route::v3::{
    Route, RouteAction, RouteConfiguration, RouteMatch, VirtualHost, route, route_action, route_match,
};
use envoy_types::pb::envoy::extensions::filters::http::router::v3::Router;
use envoy_types::pb::envoy::extensions::filters::network::http_connection_manager::v3::{
    HttpConnectionManager, HttpFilter, Rds, http_connection_manager, http_filter,
};
use envoy_types::pb::envoy::r#type::v3::Percent;
use envoy_types::pb::google::protobuf::{Any, Duration, Struct, UInt32Value, Value, value::Kind};
use envoy_types::util::pack_any;

use crate::endpoints::{Endpoint, Tier};

/// The value of every circuit breaker threshold, at which it never trips. Some clients read it as a signed number.
const UNLIMITED_THRESHOLD: u32 = 1_000_000_000;

/// The namespace of endpoint metadata that Envoy's subset load balancer reads.
const METADATA_NAMESPACE: &str = "envoy.lb";

/// A struct expression for the generated types, which are `#[non_exhaustive]`. Other fields have their defaults.
macro_rules! message {
    ($type:path { $($field:ident: $value:expr),+ $(,)? }) => {{
        let mut message = <$type>::default();
        $(message.$field = $value;)+
        message
    }};
}

/// The resource types, in the order in which updates are sent (clusters before what refers to them).
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum ResourceType {
    Cluster,
    Endpoints,
    Listener,
    Route,
}

impl ResourceType {
    pub(crate) const ALL: [Self; 4] = [Self::Cluster, Self::Endpoints, Self::Listener, Self::Route];

    pub(crate) fn from_url(type_url: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|resource_type| resource_type.as_url() == type_url)
    }

    pub(crate) fn as_url(self) -> &'static str {
        match self {
            Self::Cluster => "type.googleapis.com/envoy.config.cluster.v3.Cluster",
            Self::Endpoints => "type.googleapis.com/envoy.config.endpoint.v3.ClusterLoadAssignment",
            Self::Listener => "type.googleapis.com/envoy.config.listener.v3.Listener",
            Self::Route => "type.googleapis.com/envoy.config.route.v3.RouteConfiguration",
        }
    }
}

/// Returns the service that a resource name denotes: `[_NAME._tcp.]APP[.zroute.internal][:PORT]`, in any case. That is
/// the name in lower case without the last two parts.
///
/// gRPC requests the listener by the channel's target, which often includes a domain or a port.
pub(crate) fn parse_service(resource_name: &str) -> Option<String> {
    let name = resource_name.to_ascii_lowercase();
    let host = name.rsplit_once(':').filter(|(_, port)| port.parse::<u16>().is_ok()).map_or(&*name, |(host, _)| host);
    let service = host.strip_suffix(".zroute.internal").unwrap_or(host);
    let is_label = |label: &str| {
        (1..=63).contains(&label.len()) && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
    };
    let (app, port) = split_service(service);
    (is_label(app) && port.is_none_or(is_label)).then(|| service.to_owned())
}

/// Returns the app of `service`, and its named port if it has one.
pub(crate) fn split_service(service: &str) -> (&str, Option<&str>) {
    let named = service.strip_prefix('_').and_then(|rest| rest.split_once("._tcp."));
    named.map_or((service, None), |(port, app)| (app, Some(port)))
}

/// Builds the API listener that a gRPC channel needs (gRFC A27).
pub(crate) fn build_listener(name: &str, service: &str) -> Any {
    let manager = message!(HttpConnectionManager {
        stat_prefix: service.to_owned(),
        route_specifier: Some(http_connection_manager::RouteSpecifier::Rds(message!(Rds {
            config_source: Some(build_config_source()),
            route_config_name: service.to_owned(),
        }))),
        http_filters: vec![message!(HttpFilter {
            name: "envoy.filters.http.router".to_owned(),
            config_type: Some(http_filter::ConfigType::TypedConfig(pack_any(Router::default()))),
        })],
    });
    pack_any(message!(Listener {
        name: name.to_owned(),
        api_listener: Some(message!(ApiListener { api_listener: Some(pack_any(manager)) })),
    }))
}

/// Builds a route configuration that sends every request to the cluster of `service`.
pub(crate) fn build_route(name: &str, service: &str) -> Any {
    let route = message!(Route {
        r#match: Some(message!(RouteMatch {
            path_specifier: Some(route_match::PathSpecifier::Prefix("/".to_owned())),
        })),
        action: Some(route::Action::Route(message!(RouteAction {
            cluster_specifier: Some(route_action::ClusterSpecifier::Cluster(service.to_owned())),
        }))),
    });
    let virtual_host =
        message!(VirtualHost { name: service.to_owned(), domains: vec!["*".to_owned()], routes: vec![route] });
    pack_any(message!(RouteConfiguration { name: name.to_owned(), virtual_hosts: vec![virtual_host] }))
}

/// Builds a round-robin cluster whose endpoints have the same resource name.
pub(crate) fn build_cluster(name: &str) -> Any {
    let unlimited = Some(message!(UInt32Value { value: UNLIMITED_THRESHOLD }));
    let thresholds = message!(circuit_breakers::Thresholds {
        max_connections: unlimited,
        max_pending_requests: unlimited,
        max_requests: unlimited,
        max_retries: unlimited,
    });
    pack_any(message!(Cluster {
        // By default a client fails requests beyond 1,024 in progress, and retries beyond 3.
        circuit_breakers: Some(message!(CircuitBreakers { thresholds: vec![thresholds] })),
        // With Envoy's default of 5 s, three attempts use up its route timeout.
        connect_timeout: Some(message!(Duration { seconds: 1 })),
        name: name.to_owned(),
        cluster_discovery_type: Some(cluster::ClusterDiscoveryType::Type(cluster::DiscoveryType::Eds.into())),
        eds_cluster_config: Some(message!(cluster::EdsClusterConfig { eds_config: Some(build_config_source()) })),
        // Without this, Envoy's panic mode routes to endpoints that it knows to be unhealthy.
        common_lb_config: Some(message!(cluster::CommonLbConfig {
            healthy_panic_threshold: Some(message!(Percent { value: 0.0 })),
        })),
        // Without this, Envoy keeps a removed endpoint for as long as an active health check passes.
        ignore_health_on_host_removal: true,
    }))
}

/// Builds the endpoints of a cluster, with the index of a tier as its priority.
///
/// gRPC reads only the weights of localities and Envoy only those of endpoints. The two agree because a locality has the
/// endpoints of one weight, and the sum of their weights.
pub(crate) fn build_load_assignment(name: &str, tiers: &[Tier]) -> Any {
    let localities = tiers.iter().zip(0..).flat_map(|(tier, priority)| {
        tier.endpoints.chunk_by(|left, right| left.weight == right.weight).map(move |endpoints| {
            let weight = u32::from(endpoints[0].weight);
            message!(endpoint_config::LocalityLbEndpoints {
                locality: Some(message!(Locality {
                    region: tier.region.clone(),
                    sub_zone: format!("weight-{weight}-{:x}", endpoints[0].locality_generation)
                })),
                lb_endpoints: endpoints.iter().map(build_endpoint).collect(),
                load_balancing_weight: Some(message!(UInt32Value { value: weight * endpoints.len() as u32 })),
                priority: priority,
            })
        })
    });
    pack_any(message!(endpoint_config::ClusterLoadAssignment {
        cluster_name: name.to_owned(),
        endpoints: localities.collect(),
    }))
}

fn build_endpoint(endpoint: &Endpoint) -> endpoint_config::LbEndpoint {
    let socket_address = message!(SocketAddress {
        address: endpoint.address.ip().to_string(),
        port_specifier: Some(socket_address::PortSpecifier::PortValue(endpoint.address.port().into())),
    });
    message!(endpoint_config::LbEndpoint {
        metadata: Some(build_metadata(endpoint)),
        health_status: HealthStatus::Healthy.into(),
        load_balancing_weight: Some(message!(UInt32Value { value: endpoint.weight.into() })),
        host_identifier: Some(endpoint_config::lb_endpoint::HostIdentifier::Endpoint(message!(
            endpoint_config::Endpoint {
                address: Some(message!(Address { address: Some(address::Address::SocketAddress(socket_address)) })),
                // gRPC shares a connection, and its backoff, between endpoints with the same address and host name.
                hostname: endpoint.format_name(),
            }
        ))),
    })
}

fn build_metadata(endpoint: &Endpoint) -> Metadata {
    let row_entries = endpoint.metadata.iter().map(|(key, value)| (key.as_str(), value));
    let entries = row_entries.chain([("zroute.id", &endpoint.id)]);
    let fields =
        entries.map(|(key, value)| (key.to_owned(), message!(Value { kind: Some(Kind::StringValue(value.clone())) })));
    message!(Metadata {
        filter_metadata: [(METADATA_NAMESPACE.to_owned(), message!(Struct { fields: fields.collect() }))].into()
    })
}

fn build_config_source() -> ConfigSource {
    message!(ConfigSource {
        resource_api_version: ApiVersion::V3.into(),
        config_source_specifier: Some(config_source::ConfigSourceSpecifier::Ads(AggregatedConfigSource::default())),
    })
}
