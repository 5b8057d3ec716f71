//! The part of etcd's v3 gRPC API that the agent uses. Declaring it here spares the build `protoc`.
//!
//! A `oneof` of which only one case is used has the encoding of an optional field.

use anyhow::Result;
use futures_util::Stream;
use prost::Message;
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::Channel;
use tonic::{Request, Streaming};
use tonic_prost::ProstCodec;

pub(super) const TRANSACTION_METHOD: &str = "/etcdserverpb.KV/Txn";
pub(super) const WATCH_METHOD: &str = "/etcdserverpb.Watch/Watch";
pub(super) const LEASE_GRANT_METHOD: &str = "/etcdserverpb.Lease/LeaseGrant";
pub(super) const LEASE_KEEP_ALIVE_METHOD: &str = "/etcdserverpb.Lease/LeaseKeepAlive";
const MAX_RESPONSE_BYTES: usize = 1 << 30;

#[derive(Clone, Message)]
pub(super) struct PutRequest {
    #[prost(string, tag = 1)]
    pub(super) key: String,
    #[prost(string, tag = 2)]
    pub(super) value: String,
    #[prost(int64, tag = 3)]
    pub(super) lease: i64,
}

#[derive(Clone, Message)]
pub(super) struct RequestOp {
    #[prost(message, required, tag = 2)]
    pub(super) request_put: PutRequest,
}

#[derive(Clone, Message)]
pub(super) struct TxnRequest {
    #[prost(message, repeated, tag = 2)]
    pub(super) success: Vec<RequestOp>,
}

#[derive(Message)]
pub(super) struct WatchCreateRequest {
    #[prost(string, tag = 1)]
    pub(super) key: String,
    #[prost(string, tag = 2)]
    pub(super) range_end: String,
    #[prost(int64, tag = 3)]
    pub(super) start_revision: i64,
}

#[derive(Message)]
pub(super) struct WatchRequest {
    #[prost(message, required, tag = 1)]
    pub(super) create_request: WatchCreateRequest,
}

#[derive(Message)]
pub(super) struct KeyValue {
    #[prost(string, tag = 1)]
    pub(super) key: String,
    #[prost(int64, tag = 3)]
    pub(super) mod_revision: i64,
    #[prost(string, tag = 5)]
    pub(super) value: String,
}

#[derive(Message)]
pub(super) struct Event {
    /// The enumeration `type`, whose values are PUT (0) and DELETE (1).
    #[prost(bool, tag = 1)]
    pub(super) is_delete: bool,
    #[prost(message, required, tag = 2)]
    pub(super) kv: KeyValue,
}

#[derive(Message)]
pub(super) struct WatchResponse {
    #[prost(message, repeated, tag = 11)]
    pub(super) events: Vec<Event>,
}

#[derive(Message)]
pub(super) struct LeaseGrantRequest {
    #[prost(int64, tag = 1)]
    pub(super) ttl: i64,
}

#[derive(Message)]
pub(super) struct LeaseKeepAliveRequest {
    #[prost(int64, tag = 1)]
    pub(super) id: i64,
}

/// The response to both requests for a lease.
#[derive(Message)]
pub(super) struct LeaseResponse {
    #[prost(int64, tag = 2)]
    pub(super) id: i64,
    #[prost(int64, tag = 3)]
    pub(super) ttl: i64,
}

pub(super) async fn open_stream<Input: Message + 'static, Output: Message + Default + 'static>(
    channel: &Channel,
    method: &'static str,
    requests: impl Stream<Item = Input> + Send + 'static,
) -> Result<Streaming<Output>> {
    let mut client = Grpc::new(channel.clone()).max_decoding_message_size(MAX_RESPONSE_BYTES);
    client.ready().await?;
    let path = PathAndQuery::from_static(method);
    Ok(client.streaming(Request::new(requests), path, ProstCodec::default()).await?.into_inner())
}

pub(super) async fn call_method<Input: Message + 'static, Output: Message + Default + 'static>(
    channel: &Channel,
    method: &'static str,
    request: Input,
) -> Result<Output> {
    let mut client = Grpc::new(channel.clone());
    client.ready().await?;
    let path = PathAndQuery::from_static(method);
    Ok(client.unary(Request::new(request), path, ProstCodec::default()).await?.into_inner())
}
