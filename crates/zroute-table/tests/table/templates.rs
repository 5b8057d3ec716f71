//! Rows with the same app and metadata share one copy of both.

use zroute_table::{MAX_METADATA_BYTES, OwnerIndex, Row, Writer};

use crate::fixture::{create_anonymous_table, create_row};

const APP: &str = "checkout";

fn write_rows(writer: &mut Writer, owner: OwnerIndex, row_count: usize, create_metadata: impl Fn(usize) -> Vec<u8>) {
    for index in 0..row_count {
        writer.upsert_row(owner, &Row { metadata: &create_metadata(index), ..create_row(&index.to_string(), APP) });
    }
    writer.commit();
}

#[test]
fn shared_bytes_are_what_distinct_metadata_would_add() {
    let (mut writer, reader, owners) = create_anonymous_table(1, 1);
    write_rows(&mut writer, owners[0], 1000, |_| vec![7; MAX_METADATA_BYTES]);
    let (live_bytes, shared_bytes) = (writer.get_live_bytes(), writer.get_shared_bytes());
    assert!(live_bytes < 100_000, "{live_bytes} bytes");
    let instances = reader.lookup(APP, usize::MAX).unwrap();
    assert_eq!(instances.iter().filter(|instance| instance.metadata == [7; MAX_METADATA_BYTES]).count(), 1000);

    writer = Writer::reopen_anonymous(writer).unwrap();
    assert_eq!(writer.get_shared_bytes(), shared_bytes);
    write_rows(&mut writer, owners[0], 1000, |index| format!("{index:0MAX_METADATA_BYTES$}").into());
    assert_eq!(writer.get_shared_bytes(), 0);
    assert!(writer.get_live_bytes().abs_diff(live_bytes + shared_bytes) < shared_bytes / 25);
}

#[test]
fn rewriting_two_rows_creates_no_template() {
    let (mut writer, _, owners) = create_anonymous_table(1, 1);
    (0..100).for_each(|_| write_rows(&mut writer, owners[0], 2, |_| vec![7; 100]));
    assert_eq!(writer.get_shared_bytes(), 0);
}

#[test]
fn templates_of_previous_releases_are_freed() {
    let (mut writer, _, owners) = create_anonymous_table(1, 1);
    for release in 0..20_000 {
        write_rows(&mut writer, owners[0], 10, |_| format!("{release:0100}").into());
    }
    assert!(writer.get_shared_bytes() > 0 && writer.get_used_bytes() < 20_000, "{} bytes", writer.get_used_bytes());
}
