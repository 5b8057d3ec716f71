//! A scripted ADS client.

use std::collections::BTreeMap;
use std::net::TcpListener;

use envoy_types::pb::envoy::config::core::v3::{address, socket_address};
use envoy_types::pb::envoy::config::endpoint::v3::{ClusterLoadAssignment, LbEndpoint, lb_endpoint};
use envoy_types::pb::envoy::service::discovery::v3::aggregated_discovery_service_client::AggregatedDiscoveryServiceClient;
use envoy_types::pb::envoy::service::discovery::v3::{DiscoveryRequest, DiscoveryResponse};
use prost::{Message, Name};
use tokio::sync::mpsc;
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::transport::Channel;
use tonic::{Status, Streaming};
use zroute_table::LastKnownReader;
use zroute_xds::XdsServer;

use crate::table::{TEST_TIMEOUT, TestTable};

pub(crate) const CLUSTERS: &str = "type.googleapis.com/envoy.config.cluster.v3.Cluster";
pub(crate) const ENDPOINTS: &str = "type.googleapis.com/envoy.config.endpoint.v3.ClusterLoadAssignment";
pub(crate) const LISTENERS: &str = "type.googleapis.com/envoy.config.listener.v3.Listener";
pub(crate) const ROUTES: &str = "type.googleapis.com/envoy.config.route.v3.RouteConfiguration";

pub(crate) fn start_server(table: &TestTable) -> XdsServer {
    XdsServer::start(TcpListener::bind("127.0.0.1:0").unwrap(), LastKnownReader::new(table.reader.clone())).unwrap()
}

pub(crate) async fn open_connection(server: &XdsServer) -> AggregatedDiscoveryServiceClient<Channel> {
    AggregatedDiscoveryServiceClient::connect(format!("http://{}", server.get_address())).await.unwrap()
}

pub(crate) async fn wait_until_no_stream(server: &XdsServer) {
    let wait_for_closes = async {
        while server.get_statistics().stream_count > 0 {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, wait_for_closes).await.unwrap();
}

pub(crate) struct AdsClient {
    requests: mpsc::UnboundedSender<DiscoveryRequest>,
    responses: Streaming<DiscoveryResponse>,
    names: BTreeMap<String, Vec<String>>,
    probe_count: usize,
}

impl AdsClient {
    pub(crate) async fn open_stream(mut connection: AggregatedDiscoveryServiceClient<Channel>) -> Self {
        let (requests, receiver) = mpsc::unbounded_channel();
        let call = connection.stream_aggregated_resources(UnboundedReceiverStream::new(receiver));
        let responses = tokio::time::timeout(TEST_TIMEOUT, call).await.unwrap().unwrap().into_inner();
        Self { requests, responses, names: BTreeMap::new(), probe_count: 0 }
    }

    pub(crate) async fn connect(server: &XdsServer) -> Self {
        Self::open_stream(open_connection(server).await).await
    }

    /// Sends a request with the current names of `type_url`, after `modify` has changed it.
    pub(crate) fn send_request(&self, type_url: &str, modify: impl FnOnce(&mut DiscoveryRequest)) {
        let mut request = DiscoveryRequest::default();
        request.type_url = type_url.to_owned();
        request.resource_names = self.names.get(type_url).cloned().unwrap_or_default();
        modify(&mut request);
        self.requests.send(request).unwrap();
    }

    pub(crate) fn subscribe(&mut self, type_url: &str, names: &[impl ToString]) {
        self.names.insert(type_url.to_owned(), names.iter().map(ToString::to_string).collect());
        self.send_request(type_url, |_| {});
    }

    pub(crate) fn acknowledge(&self, response: &DiscoveryResponse) {
        self.send_request(&response.type_url, |request| request.response_nonce = response.nonce.clone());
    }

    pub(crate) fn reject(&self, response: &DiscoveryResponse, message: &str) {
        self.send_request(&response.type_url, |request| {
            request.response_nonce = response.nonce.clone();
            request.error_detail.get_or_insert_default().message = message.to_owned();
        });
    }

    pub(crate) async fn try_receive(&mut self) -> Result<DiscoveryResponse, Status> {
        Ok(tokio::time::timeout(TEST_TIMEOUT, self.responses.message()).await.unwrap()?.unwrap())
    }

    pub(crate) async fn receive(&mut self, expected_type_url: &str) -> DiscoveryResponse {
        let response = self.try_receive().await.unwrap();
        assert_eq!(response.type_url, expected_type_url, "{response:?}");
        response
    }

    /// Receives, acknowledges and decodes the next response.
    pub(crate) async fn accept<T: Message + Name + Default>(&mut self) -> Vec<T> {
        let response = self.receive(&T::type_url()).await;
        self.acknowledge(&response);
        decode_resources(&response)
    }

    /// Accepts an endpoint response and returns [`describe_assignment`] of each resource.
    pub(crate) async fn accept_endpoints(&mut self) -> Vec<String> {
        self.accept().await.iter().map(describe_assignment).collect()
    }

    /// Asserts that nothing is sent during several poll intervals: the reply to a later request comes first.
    pub(crate) async fn assert_no_response(&mut self) {
        tokio::time::sleep(std::time::Duration::from_millis(150)).await;
        self.probe_count += 1;
        self.subscribe(ROUTES, &[format!("probe-{}", self.probe_count)]);
        let response = self.receive(ROUTES).await;
        self.acknowledge(&response);
    }
}

pub(crate) fn decode_resources<T: Message + Default>(response: &DiscoveryResponse) -> Vec<T> {
    assert!(response.resources.iter().all(|resource| resource.type_url == response.type_url));
    response.resources.iter().map(|resource| T::decode(&*resource.value).unwrap()).collect()
}

/// Returns `NAME; PRIORITY REGION IP:PORT*WEIGHT ...; ...`.
pub(crate) fn describe_assignment(assignment: &ClusterLoadAssignment) -> String {
    let mut text = assignment.cluster_name.clone();
    for locality in &assignment.endpoints {
        assert!(locality.load_balancing_weight.unwrap().value > 0);
        text += &format!("; {} {}", locality.priority, locality.locality.as_ref().unwrap().region);
        text.extend(sort_strings(locality.lb_endpoints.iter().map(describe_endpoint)));
    }
    text
}

/// The order of a locality's endpoints depends on a hash.
pub(crate) fn sort_strings(strings: impl Iterator<Item = String>) -> Vec<String> {
    let mut strings = Vec::from_iter(strings);
    strings.sort_unstable();
    strings
}

fn describe_endpoint(endpoint: &LbEndpoint) -> String {
    let Some(lb_endpoint::HostIdentifier::Endpoint(host)) = &endpoint.host_identifier else { panic!("{endpoint:?}") };
    let Some(address::Address::SocketAddress(socket)) = &host.address.as_ref().unwrap().address else {
        panic!("{host:?}")
    };
    let Some(socket_address::PortSpecifier::PortValue(port)) = socket.port_specifier else { panic!("{socket:?}") };
    format!(" {}:{port}*{}", socket.address, endpoint.load_balancing_weight.unwrap().value)
}
