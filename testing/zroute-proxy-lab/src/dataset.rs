//! Generated rows. An instance's address names its app and whether it may be routed, so that answers can be checked.

use std::net::{Ipv6Addr, SocketAddr};
use std::sync::LazyLock;

use anyhow::Result;
use futures_util::future::try_join_all;
use hyper::body::Bytes;
use zroute_client::{Change, Row, State, Transaction};
use zroute_fleet::Agent;

use crate::testbed::{Testbed, wait_until};

pub(crate) const BULK_ROW_COUNT: usize = 100_000;

/// The first two segments of the addresses that lookups may return, and of those that they must not.
pub(crate) const ROUTABLE_PREFIX: [u16; 2] = [0xfdaa, 0xaaaa];
pub(crate) const UNROUTABLE_PREFIX: [u16; 2] = [0xfdaa, 0xdead];
/// The same for the row whose changes the benchmark of streams times.
pub(crate) const PROBE_PREFIX: [u16; 2] = [0xfdaa, 0xbbbb];

/// The instance counts of ordinary apps repeat this pattern: most have one or two, and the mean is 4.
const INSTANCE_COUNTS: [usize; 8] = [1, 2, 1, 3, 1, 2, 2, 20];
pub(crate) const MEAN_INSTANCE_COUNT: usize = 4;

const MAX_LOAD_BATCH_ROWS: usize = 50_000;

/// App indexes from this one up are not ordinary apps.
pub(crate) const FIRST_SPECIAL_APP: usize = 0xff_0000;
const BULK_APP: usize = 0xff_ffff;

pub(crate) fn format_app_name(app_index: usize) -> String {
    format!("app-{app_index}")
}

/// Returns two address segments for a number below 2^24. Neither has a leading zero, so their text has a fixed form.
pub(crate) fn encode_segments(number: usize) -> [u16; 2] {
    [0x1000 | (number >> 12) as u16, 0x1000 | (number & 0xfff) as u16]
}

/// The inverse of [`encode_segments`].
pub(crate) fn decode_segments([high, low]: [u16; 2]) -> usize {
    usize::from(high & 0xfff) << 12 | usize::from(low & 0xfff)
}

/// Returns the text with which an address that starts with `segments` starts.
pub(crate) fn format_segments(segments: &[u16]) -> String {
    segments.iter().map(|segment| format!("{segment:x}:")).collect()
}

pub(crate) fn create_row(app_index: usize, instance_index: usize, prefix: [u16; 2]) -> Row {
    let segments = [prefix, encode_segments(app_index), [1, 1], encode_segments(instance_index)];
    let ip = Ipv6Addr::from(<[u16; 8]>::try_from(segments.as_flattened()).expect("there are 8 segments"));
    Row::new(format!("{app_index:07x}{instance_index:07x}"), format_app_name(app_index), SocketAddr::from((ip, 8080)))
}

/// Yields the rows of the ordinary apps with indexes below `app_count`.
pub(crate) fn iter_ordinary_rows(app_count: usize) -> impl Iterator<Item = Row> {
    let list_rows = |app| {
        (0..INSTANCE_COUNTS[app % INSTANCE_COUNTS.len()]).map(move |index| create_row(app, index, ROUTABLE_PREFIX))
    };
    (0..app_count).flat_map(list_rows)
}

/// Writes `rows` to `owners` in turn, and waits until the local agent holds them.
pub(crate) async fn load_rows(testbed: &Testbed, owners: &[Agent], rows: impl Iterator<Item = Row>) -> Result<()> {
    let count_rows =
        async || testbed.get_local_agent().client.get_status().await.map(|status| status.row_count as usize);
    let mut expected_count = count_rows().await?;
    let mut batches = vec![Vec::new(); owners.len()];
    for (index, row) in rows.enumerate() {
        batches[index % owners.len()].push(Change::Upsert(row));
        expected_count += 1;
    }
    let write_batch = async |(owner, batch): (&Agent, &Vec<Change>)| {
        for changes in batch.chunks(MAX_LOAD_BATCH_ROWS) {
            owner.client.commit_transaction(changes).await?;
        }
        anyhow::Ok(())
    };
    try_join_all(owners.iter().zip(&batches).map(write_batch)).await?;
    wait_until("the local agent holds every row", async || {
        count_rows().await.is_ok_and(|count| count >= expected_count)
    })
    .await
}

/// Returns a transaction of [`BULK_ROW_COUNT`] rows. Each row differs from that of the previous `generation`.
pub(crate) fn get_bulk_body(generation: usize) -> Bytes {
    static BODIES: LazyLock<[Bytes; 2]> = LazyLock::new(|| {
        [State::Running, State::Draining].map(|state| {
            // 1,000 apps of 100 instances, as in a fleet-wide configuration change.
            let create_change =
                |index| Change::Upsert(Row { state, ..create_row(BULK_APP - index % 1000, index, ROUTABLE_PREFIX) });
            let transaction = Transaction { changes: (0..BULK_ROW_COUNT).map(create_change).collect() };
            serde_json::to_vec(&transaction).expect("rows are serializable").into()
        })
    });
    BODIES[generation % BODIES.len()].clone()
}
