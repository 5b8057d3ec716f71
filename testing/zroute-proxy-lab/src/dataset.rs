//! Generated rows. An instance's address names its app and whether it may be routed, so that a search of an answer's
//! bytes checks it. Parsing the answer would cost the load generator more than the server's work.

use std::net::IpAddr;
use std::sync::LazyLock;

use anyhow::Result;
use futures_util::future::try_join_all;
use hyper::body::Bytes;
use zroute_client::{Change, Row, State, Transaction};
use zroute_fleet::Agent;
use zroute_lab::AddressFields;

use crate::testbed::{Testbed, wait_until};

pub(crate) const BULK_ROW_COUNT: usize = 100_000;

/// The kinds of the addresses that lookups may return, and of those that they must not.
pub(crate) const ROUTABLE_KIND: u16 = 0xaaaa;
pub(crate) const UNROUTABLE_KIND: u16 = 0xdead;
/// The kind of the row whose changes the benchmark of streams times.
pub(crate) const PROBE_KIND: u16 = 0xbbbb;
/// Added to each field of an address, so that its text has no `::`.
const FIELD_OFFSET: u32 = 1 << 28;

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

fn create_fields(app_index: usize, instance_index: usize, kind: u16) -> AddressFields {
    let [group, row, generation] = [app_index, instance_index, 0].map(|value| FIELD_OFFSET + value as u32);
    AddressFields { kind, group, row, generation }
}

/// Returns the first segments of every address of `kind`, or of those that also belong to `app_index`.
pub(crate) fn list_prefix_segments(kind: u16, app_index: Option<usize>) -> Vec<u16> {
    let segments = create_fields(app_index.unwrap_or(0), 0, kind).encode_address().ip().segments();
    segments[..if app_index.is_some() { 4 } else { 2 }].to_vec()
}

/// Returns whether a lookup of `app_index` may return `ip`.
pub(crate) fn is_routable_address(ip: IpAddr, app_index: usize) -> bool {
    let expected = create_fields(app_index, 0, ROUTABLE_KIND);
    AddressFields::decode_ip(ip).is_some_and(|fields| (fields.kind, fields.group) == (expected.kind, expected.group))
}

/// Returns the instance index in `ip` if it has [`PROBE_KIND`].
pub(crate) fn decode_probe(ip: IpAddr) -> Option<usize> {
    let fields = AddressFields::decode_ip(ip).filter(|fields| fields.kind == PROBE_KIND)?;
    Some(fields.row.checked_sub(FIELD_OFFSET)? as usize)
}

/// Returns the text with which an address that starts with `segments` starts.
pub(crate) fn format_segments(segments: &[u16]) -> String {
    segments.iter().map(|segment| format!("{segment:x}:")).collect()
}

pub(crate) fn create_row(app_index: usize, instance_index: usize, kind: u16) -> Row {
    let address = create_fields(app_index, instance_index, kind).encode_address();
    Row::new(format!("{app_index:07x}{instance_index:07x}"), format_app_name(app_index), address.into())
}

/// Yields the rows of the ordinary apps with indexes below `app_count`.
pub(crate) fn iter_ordinary_rows(app_count: usize) -> impl Iterator<Item = Row> {
    let list_rows =
        |app| (0..INSTANCE_COUNTS[app % INSTANCE_COUNTS.len()]).map(move |index| create_row(app, index, ROUTABLE_KIND));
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
                |index| Change::Upsert(Row { state, ..create_row(BULK_APP - index % 1000, index, ROUTABLE_KIND) });
            let transaction = Transaction { changes: (0..BULK_ROW_COUNT).map(create_change).collect() };
            serde_json::to_vec(&transaction).expect("rows are serializable").into()
        })
    });
    BODIES[generation % BODIES.len()].clone()
}
