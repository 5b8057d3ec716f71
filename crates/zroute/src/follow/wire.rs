//! The frames between a follower and its upstream, after an HTTP upgrade. Each is a length and a postcard value.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::{Deserialize, Deserializer, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::time::timeout;
use zroute_proto::{Change, Dot, DotSet, NodeId, parse_label};
use zroute_table::{OwnerIndex, OwnerVisibility, Row, Standing, Writer};

pub(crate) const PATH: &str = "/v1/follow";
/// The value of the header `Upgrade`. It changes unless the previous release can ignore a new encoding.
pub(crate) const PROTOCOL_NAME: &str = "zroute-follow/1";

const LENGTH_BYTES: usize = size_of::<u32>();
const READ_SLICE_BYTES: usize = 64 << 10;

/// A connection with or without TLS.
pub(crate) trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}

impl<S: AsyncRead + AsyncWrite + Unpin + Send> Stream for S {}

/// The dots of a follower's rows, by their status.
pub(crate) type KnownRows = BTreeMap<RowStatus, DotSet>;

/// From a follower. The upstream answers in order, after all changes that precede the answer.
#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// The time on the follower's clock.
    Ping(Duration),
    /// Asks for the owner's rows that differ from the known ones.
    Fetch(NodeId, KnownRows),
    /// Asks of which `owners` the upstream has all stops that are older than `age`. It needs an [`Extension`].
    VerifyOwners { age: Duration, owners: Vec<NodeId> },
}

/// The end of a frame, which 0.4.0 neither sends nor reads.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Extension {
    pub(crate) key_fingerprints: Vec<String>,
}

fn deserialize_extension<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Extension>, D::Error> {
    Ok(Option::deserialize(deserializer).unwrap_or_default())
}

/// The first frame from an upstream.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    pub(crate) cluster: String,
    pub(crate) are_rows_missing: bool,
    pub(crate) regions: Vec<String>,
    pub(crate) heads: Vec<Head>,
    #[serde(deserialize_with = "deserialize_extension")]
    pub(crate) extension: Option<Extension>,
}

/// Any later frame from an upstream. `rows` are consecutive encodings of [`RowUpdate`].
#[derive(Serialize, Deserialize)]
pub(crate) enum Message<'a> {
    RowsMissing(bool),
    /// Nearest first.
    Regions(Vec<String>),
    /// The changes since the owner's previous head.
    Changes {
        head: Head,
        #[serde(serialize_with = "serialize_bytes")]
        rows: &'a [u8],
    },
    /// The owner has changes that only a fetch delivers.
    OmittedChanges(Head),
    /// The owner is purged or removed.
    Absent(NodeId),
    /// A part of the answer to a fetch. The follower fetches again, with these rows as known.
    Page {
        owner: NodeId,
        #[serde(serialize_with = "serialize_bytes")]
        rows: &'a [u8],
    },
    /// The last part. With the known rows whose dots are in `row_dots`, it is the owner's state at `head`.
    LastPage {
        head: Head,
        #[serde(serialize_with = "serialize_bytes")]
        rows: &'a [u8],
        row_dots: DotSet,
    },
    /// The earlier frames describe a table that was fresh at this time on the follower's clock, or later.
    Pong(Duration, #[serde(deserialize_with = "deserialize_extension")] Option<Extension>),
    /// The upstream runs, and the next fetch waits for those of other followers.
    Keepalive,
    /// The answer to [`Request::VerifyOwners`].
    VerifiedOwners(Vec<NodeId>),
}

/// All of an owner's state but its rows.
#[derive(Serialize, Deserialize)]
pub(crate) struct Head {
    pub(crate) node: String,
    pub(crate) region: String,
    pub(crate) versions: DotSet,
    pub(crate) flags: OwnerFlags,
}

impl Head {
    pub(crate) fn get_id(&self) -> NodeId {
        NodeId::from_name(&self.node)
    }

    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        [&self.node, &self.region].into_iter().try_for_each(|name| validate_name(name))
    }
}

pub(crate) fn validate_name(name: &str) -> anyhow::Result<()> {
    ensure!(parse_label(name).is_ok_and(|label| label == name), "a node or region name is not a DNS label");
    Ok(())
}

/// What the table's setters of the same names have stored for an owner.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OwnerFlags {
    #[serde(with = "VisibilityEncoding")]
    pub(crate) visibility: OwnerVisibility,
    pub(crate) is_confirmed: bool,
    pub(crate) is_overdue: bool,
    pub(crate) has_gap: bool,
}

impl OwnerFlags {
    /// Those of an owner that the upstream does not list.
    pub(crate) const ABSENT: Self =
        Self { visibility: OwnerVisibility::Hidden, is_confirmed: false, is_overdue: false, has_gap: false };

    pub(crate) fn load(table: &Writer, owner: OwnerIndex) -> Self {
        Self {
            visibility: table.get_owner_visibility(owner),
            is_confirmed: table.is_owner_confirmed(owner),
            is_overdue: table.is_owner_overdue(owner),
            has_gap: table.has_owner_gap(owner),
        }
    }

    /// Returns whether the upstream routes the owner, and has heard of it recently.
    pub(crate) fn is_healthy(self) -> bool {
        self.visibility == OwnerVisibility::Routable && !self.is_overdue
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "OwnerVisibility")]
enum VisibilityEncoding {
    Hidden,
    LastKnown,
    Routable,
}

/// What a node concludes about a row. It can change while the row's dot stays.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum RowStatus {
    Current,
    OtherBoot,
    Conflict,
    Removed,
    /// A change that is not stored has ended the route.
    Withdrawn,
}

impl RowStatus {
    pub(crate) fn new(standing: Standing, is_withdrawn: bool) -> Self {
        match standing {
            Standing::Removed => Self::Removed,
            _ if is_withdrawn => Self::Withdrawn,
            Standing::Current => Self::Current,
            Standing::OtherBoot => Self::OtherBoot,
            Standing::Conflict => Self::Conflict,
        }
    }

    pub(crate) fn get_standing(self) -> Standing {
        match self {
            Self::Current | Self::Withdrawn => Standing::Current,
            Self::OtherBoot => Standing::OtherBoot,
            Self::Conflict => Standing::Conflict,
            Self::Removed => Standing::Removed,
        }
    }
}

/// An upsert, or a delete, whose dot and status have no meaning.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RowUpdate<'a> {
    #[serde(borrow)]
    pub(crate) change: Change<'a>,
    pub(crate) dot: Dot,
    pub(crate) status: RowStatus,
}

impl<'a> RowUpdate<'a> {
    pub(crate) fn new_upsert(row: Row<'a>, status: RowStatus) -> Self {
        Self { change: row.into(), dot: Dot::from(&row), status }
    }

    pub(crate) fn new_delete(id: &'a str) -> Self {
        Self { change: Change::new(id, None), dot: Dot::default(), status: RowStatus::Removed }
    }

    /// Decodes and validates consecutive updates.
    pub(crate) fn decode_all(mut rest: &'a [u8]) -> anyhow::Result<Vec<Self>> {
        let mut updates = Vec::new();
        while !rest.is_empty() {
            let update: Self;
            (update, rest) = postcard::take_from_bytes(rest).context("a row does not decode")?;
            update.change.validate(updates.len())?;
            updates.push(update);
        }
        Ok(updates)
    }
}

/// Builds the set in the order in which that takes linear time.
pub(crate) fn collect_dots(mut dots: Vec<Dot>) -> DotSet {
    dots.sort_unstable();
    DotSet::from_iter(dots)
}

pub(crate) fn group_known_rows(statuses: impl Iterator<Item = (Dot, RowStatus)>) -> KnownRows {
    let mut dots_by_status = BTreeMap::<_, Vec<_>>::new();
    statuses.for_each(|(dot, status)| dots_by_status.entry(status).or_default().push(dot));
    dots_by_status.into_iter().map(|(status, dots)| (status, collect_dots(dots))).collect()
}

fn serialize_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

pub(crate) fn append_value(output: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, output).expect("writing to a Vec cannot fail");
}

pub(crate) fn append_frame(output: &mut Vec<u8>, value: &impl Serialize) {
    let start = output.len();
    output.extend([0; LENGTH_BYTES]);
    append_value(output, value);
    let length = u32::try_from(output.len() - start - LENGTH_BYTES).unwrap_or(u32::MAX);
    output[start..][..LENGTH_BYTES].copy_from_slice(&length.to_be_bytes());
}

pub(crate) fn encode_frame(value: &impl Serialize) -> Vec<u8> {
    let mut frame = Vec::new();
    append_frame(&mut frame, value);
    frame
}

/// Returns the next frame without its length. It fails once no byte has arrived for `idle_timeout`.
pub(crate) async fn read_frame(
    reader: &mut (impl AsyncRead + Unpin),
    max_length: usize,
    idle_timeout: Duration,
) -> anyhow::Result<Vec<u8>> {
    let describe_timeout = || format!("nothing has arrived for {idle_timeout:?}");
    let length = timeout(idle_timeout, reader.read_u32()).await.ok().with_context(describe_timeout)?;
    let length = length.context("the connection has closed")? as usize;
    ensure!(length <= max_length, "a frame has {length} bytes, expected at most {max_length}");
    let mut frame = Vec::with_capacity(length.min(READ_SLICE_BYTES));
    while frame.len() < length {
        let mut rest = (&mut *reader).take((length - frame.len()) as u64);
        let byte_count =
            timeout(idle_timeout, rest.read_buf(&mut frame)).await.ok().with_context(describe_timeout)??;
        ensure!(byte_count > 0, "the connection has closed within a frame");
    }
    Ok(frame)
}
