//! Tables and rows for tests.

use std::net::SocketAddr;

use zroute_table::{OwnerIndex, OwnerVisibility, Reader, Row, State, Writer};

pub(crate) use crate::process::{TestProcess, run_on_tmpfs, wait_until};

pub(crate) fn create_row<'a>(id: &'a str, app: &'a str) -> Row<'a> {
    let address = SocketAddr::from(([0xfdaa, 0, 0, 0, 0, 0, 0, 1], 8080));
    Row {
        id,
        app,
        address,
        state: State::Running,
        weight: 100,
        metadata: &[],
        version: 1,
        writer_id: 0,
        standing: zroute_table::Standing::Current,
        checksum: 0,
        health: &[],
    }
}

/// Adds routable owners named `node-INDEX`, in turn to regions named `region-INDEX`.
pub(crate) fn add_owners(writer: &mut Writer, owner_count: usize, region_count: usize) -> Vec<OwnerIndex> {
    writer.renew_freshness();
    let add_owner = |index: usize| {
        let region = writer.add_region(&format!("region-{}", index % region_count)).unwrap();
        let owner = writer.add_owner(&format!("node-{index}"), region).unwrap();
        writer.set_owner_visibility(owner, OwnerVisibility::Routable);
        owner
    };
    (0..owner_count).map(add_owner).collect()
}

pub(crate) fn create_anonymous_table(owner_count: usize, region_count: usize) -> (Writer, Reader, Vec<OwnerIndex>) {
    let mut writer = Writer::create_anonymous().unwrap();
    let (owners, reader) = (add_owners(&mut writer, owner_count, region_count), writer.create_reader().unwrap());
    (writer, reader, owners)
}
