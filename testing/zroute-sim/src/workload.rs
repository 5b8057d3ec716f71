//! Client writes, and the rows that they contain.
//!
//! A row's weight encodes its revision and all other fields follow from that, so any row in any table can be traced
//! to the write that produced it and compared with it.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;
use std::sync::LazyLock;

use rand::distr::{Alphanumeric, SampleString};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use zroute_proto::{ChangeSetBuilder, Health, Upsert, Write};
use zroute_table::{Row, State};

use crate::history::{Key, OwnerHistory, Setting, WriteKind, WriteOrigin};
use crate::{HostIndex, Random};

/// All rows belong to these apps, so looking them up yields every route.
pub(crate) const APP_NAMES: [&str; 3] = ["checkout", "search", "video"];
/// Each key gets another address and app after this many revisions.
pub(crate) const REVISIONS_PER_ROUTE: usize = 4;
const METADATA_KEY: &str = "release";
/// Longest padding that fits in a row's metadata.
pub(crate) const MAX_PADDING_BYTES: usize = zroute_proto::limits::MAX_METADATA_BYTES - METADATA_KEY.len();
/// The number of offsets in [`PADDING_TEXT`], which is a prime. The rows of one transaction do not overlap there.
const PADDING_OFFSET_COUNT: usize = 1_048_573;

/// Random text of which each padding is a substring, so that a scan compares it without generating it.
static PADDING_TEXT: LazyLock<String> = LazyLock::new(|| {
    Alphanumeric.sample_string(&mut Random::seed_from_u64(0), PADDING_OFFSET_COUNT + MAX_PADDING_BYTES)
});

/// A request to an owner.
#[derive(Clone, Debug)]
pub enum ClientWrite {
    /// One transaction that gives each key a new value in this state, or deletes it for `None`.
    Changes(Vec<(Key, Option<State>)>),
    /// One transaction of rows with random metadata, which compression shrinks by only a quarter.
    Padded {
        /// The keys that get a new value.
        keys: Range<Key>,
        /// The state of every row.
        state: State,
        /// Length of each row's metadata value.
        padding_bytes: usize,
    },
    /// One transaction that starts these keys with the lease and the check of this value. The scenario runs the checks.
    Monitored(Range<Key>, Health<'static>),
    /// Sends the last value of each key again.
    Repeat(Vec<Key>),
    /// Sends this revision of a key again. It is for an owner with two hosts, where the other has written the last one.
    RepeatRevision(Key, usize),
    /// Gives these keys new values and deletes all others.
    Replace(Vec<(Key, State)>),
    /// Drains or undrains the owner.
    Drain(bool),
    /// Mutes or unmutes this other owner on the agent.
    Mute(HostIndex, bool),
}

impl ClientWrite {
    /// Creates a transaction that puts all `keys` into `state`.
    pub fn set_state(keys: impl IntoIterator<Item = Key>, state: State) -> Self {
        Self::Changes(keys.into_iter().map(|key| (key, Some(state))).collect())
    }

    /// Creates a transaction that deletes `key`.
    pub fn delete(key: Key) -> Self {
        Self::Changes(vec![(key, None)])
    }

    /// Draws a write to the first `key_count` keys.
    pub(crate) fn draw(random: &mut Random, key_count: usize) -> Self {
        let draw_state = |random: &mut Random| {
            let states =
                [State::Running, State::Running, State::Running, State::Stopped, State::Starting, State::Draining];
            *states.choose(random).expect("the list is not empty")
        };
        let change_count = if random.random_bool(0.7) { 1 } else { random.random_range(1..=key_count) };
        let keys = rand::seq::index::sample(random, key_count, change_count).into_iter();
        match random.random_range(0..100) {
            0..8 => Self::Repeat(keys.collect()),
            8..11 => Self::Replace(keys.map(|key| (key, draw_state(random))).collect()),
            11 => Self::Drain(random.random_bool(0.4)),
            _ => Self::Changes(keys.map(|key| (key, random.random_bool(0.8).then(|| draw_state(random)))).collect()),
        }
    }

    /// Records the write in `history`, and returns its index there and the protocol's form of it.
    pub(crate) fn record(&self, origin: WriteOrigin, owner: HostIndex, history: &mut OwnerHistory) -> (usize, Write) {
        let create_change = |key: Key, state: Option<State>| {
            let revision = history.keys.get(key).map_or(0, |key| key.revisions.len());
            (key, state, (owner + key + revision / REVISIONS_PER_ROUTE) % APP_NAMES.len())
        };
        let changes: Vec<_> = match self {
            &Self::Drain(is_drained) => {
                let kind = WriteKind::Setting(Setting::Drain, is_drained);
                return (history.record_write(kind, Vec::new(), origin), Write::Drain(is_drained));
            }
            &Self::Mute(other, is_muted) => {
                let write =
                    history.record_write(WriteKind::Setting(Setting::Mute(other), is_muted), Vec::new(), origin);
                return (write, Write::Mute { node: format_node_name(other), is_muted });
            }
            Self::Changes(changes) => changes.iter().map(|&(key, state)| create_change(key, state)).collect(),
            Self::Padded { keys, state, .. } => keys.clone().map(|key| create_change(key, Some(*state))).collect(),
            Self::Monitored(keys, _) => keys.clone().map(|key| create_change(key, Some(State::Running))).collect(),
            Self::Repeat(keys) => keys.iter().map(|&key| create_change(key, Some(State::Running))).collect(),
            &Self::RepeatRevision(key, _) => vec![create_change(key, None)],
            Self::Replace(rows) => {
                let mut states: BTreeMap<_, _> = (0..history.keys.len()).map(|key| (key, None)).collect();
                states.extend(rows.iter().map(|&(key, state)| (key, Some(state))));
                states.into_iter().map(|(key, state)| create_change(key, state)).collect()
            }
        };
        let padding_bytes = if let Self::Padded { padding_bytes, .. } = self { *padding_bytes } else { 0 };
        let select_revision = |(key, state, app)| match *self {
            Self::RepeatRevision(_, revision) => (key, revision),
            _ => (key, history.select_revision(key, state, padding_bytes, app, matches!(self, Self::Repeat(_)))),
        };
        let changes = changes.into_iter().map(select_revision).collect();
        let is_replace = matches!(self, Self::Replace(_));
        let write =
            history.record_write(if is_replace { WriteKind::Replacement } else { WriteKind::Changes }, changes, origin);
        let health = if let Self::Monitored(_, health) = self { Some(*health) } else { None };
        let mut builder = ChangeSetBuilder::default();
        for &(key, index) in &history.writes[write].changes {
            let revision = &mut history.keys[key].revisions[index];
            revision.is_monitored |= health.is_some();
            let result = match revision.state {
                Some(state) => push_row(
                    &mut builder,
                    key,
                    index,
                    state,
                    (revision.app, get_address(key, index)),
                    revision.padding_bytes,
                    health,
                ),
                None if is_replace => Ok(()),
                None => builder.push_delete(&format_id(key)),
            };
            result.expect("generated changes are valid");
        }
        let change_set = builder.finish().expect("generated transactions are valid");
        (write, if is_replace { Write::Replace(change_set) } else { Write::Changes(change_set) })
    }
}

pub(crate) fn push_row(
    builder: &mut ChangeSetBuilder,
    key: Key,
    revision: usize,
    state: State,
    (app, address): (usize, SocketAddr),
    padding_bytes: usize,
    health: Option<Health<'_>>,
) -> Result<(), zroute_proto::InvalidChange> {
    let value = get_metadata_value(key, revision, padding_bytes);
    let metadata = BTreeMap::from_iter(value.map(|value| (METADATA_KEY.to_owned(), value.into_owned())));
    let (id, app, weight) = (&format_id(key), APP_NAMES[app], get_weight(revision));
    let Health { ttl_seconds, check, .. } = health.unwrap_or_default();
    builder.push_row(Upsert {
        id,
        app,
        address,
        state,
        weight,
        metadata: &metadata,
        hosts: &[],
        ports: &[],
        ttl_seconds,
        check,
    })
}

pub(crate) fn format_id(key: Key) -> String {
    format!("k{key}")
}

pub(crate) fn format_node_name(host: HostIndex) -> String {
    format!("n{host}")
}

/// Returns the number in an instance ID or a node name.
pub(crate) fn parse_index(name: &str) -> Option<usize> {
    name.get(1..)?.parse().ok()
}

pub(crate) fn get_address(key: Key, revision: usize) -> SocketAddr {
    let route_index = revision / REVISIONS_PER_ROUTE;
    let ip: IpAddr = match key % 2 {
        0 => Ipv4Addr::from_bits(11 << 24 | route_index as u32).into(),
        _ => Ipv6Addr::from_bits(0xfdaa << 112 | (key as u128) << 32 | route_index as u128).into(),
    };
    SocketAddr::new(ip, 1 + (key % 60_000) as u16)
}

fn get_weight(revision: usize) -> u16 {
    1 + (revision % usize::from(u16::MAX)) as u16
}

fn get_metadata_value(key: Key, revision: usize, padding_bytes: usize) -> Option<Cow<'static, str>> {
    if padding_bytes == 0 {
        return (revision % 4 == 1).then(|| format!("v{revision}").into());
    }
    let offset = (key * padding_bytes + revision) % PADDING_OFFSET_COUNT;
    Some(PADDING_TEXT[offset..offset + padding_bytes].into())
}

/// Returns the key and revision of `row` if its fields are exactly those of a write in `history`.
pub(crate) fn identify_row(history: &OwnerHistory, row: &Row<'_>) -> Option<(Key, usize)> {
    let key = parse_index(row.id)?;
    let index = usize::from(row.weight).checked_sub(1)?;
    let revision = history.keys.get(key)?.revisions.get(index)?;
    let is_metadata_equal = match get_metadata_value(key, index, revision.padding_bytes) {
        Some(value) => {
            row.metadata.ends_with(value.as_bytes()) && row.metadata[2..].starts_with(METADATA_KEY.as_bytes())
        }
        None => row.metadata.is_empty(),
    };
    // An owner stops a running row by itself once a peer reports that it has lost the client's stop.
    let is_stopped_by_owner = (revision.state, row.state) == (Some(State::Running), State::Stopped)
        && Health::decode(row.health).write_version.is_some()
        && history.keys[key].was_withdrawn
        && history.has_lost_stop(key, index);
    let is_equal = (revision.state == Some(row.state) || is_stopped_by_owner)
        && row.app == APP_NAMES[revision.app]
        && row.address == get_address(key, index)
        && is_metadata_equal;
    is_equal.then_some((key, index))
}
