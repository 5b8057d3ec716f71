//! Measures picks and lookups with filters and keys on apps of several shapes, and checks every answer.
//!
//! `cargo run --release -p zroute-table --example selection`

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use zroute_table::{InstanceBuffer, OwnerVisibility, Row, Selection, State, Writer};

const CASE_DURATION: Duration = Duration::from_millis(500);
/// The instances, owners and regions of each app.
const SHAPES: [(usize, usize, usize); 5] =
    [(10, 5, 1), (250, 50, 1), (100_000, 3000, 35), (100_000, 3000, 1), (100_000, 1, 1)];

/// Row `index` has its index as its version, and every tenth has the release `v2`.
fn create_table((row_count, owner_count, region_count): (usize, usize, usize)) -> Result<Writer> {
    let (mut writer, mut owners) = (Writer::create_anonymous()?, Vec::new());
    for index in 0..owner_count {
        let region = writer.add_region(&format!("r{}", index % region_count))?;
        let owner = *owners.push_mut(writer.add_owner(&format!("node-{index}"), region)?);
        writer.set_owner_visibility(owner, OwnerVisibility::Routable);
    }
    for index in 0..row_count {
        let release = if is_new_release(index as u64) { "v2" } else { "v1" };
        let metadata = &postcard::to_stdvec(&BTreeMap::from([("release", release)]))?;
        let (id, address, version) = (&format!("{index:014x}"), "[fdaa::1]:8080".parse()?, index as u64);
        let (app, state) = ("checkout", State::Running);
        writer.reserve(1, 64)?;
        let row = Row {
            id,
            app,
            address,
            state,
            weight: 100,
            metadata,
            version,
            writer_id: 0,
            standing: zroute_table::Standing::Current,
            checksum: 0,
            health: &[],
        };
        writer.upsert_row(owners[index % owner_count], &row);
        writer.commit();
    }
    Ok(writer)
}

/// Uses a hash, so that the release does not depend on the owner.
fn is_new_release(index: u64) -> bool {
    index == 0 || xxhash_rust::xxh3::xxh3_64(&index.to_le_bytes()).is_multiple_of(10)
}

/// Returns the median time of `call`, which receives a counter and returns whether its answer is right.
fn measure_call(writer: &mut Writer, mut call: impl FnMut(u64) -> bool) -> Result<Duration> {
    writer.renew_freshness();
    let (start, mut times) = (Instant::now(), Vec::new());
    while start.elapsed() < CASE_DURATION {
        let call_start = Instant::now();
        ensure!(call(times.len() as u64), "wrong answer");
        times.push(call_start.elapsed());
    }
    times.sort_unstable();
    Ok(times[times.len() / 2])
}

fn main() -> Result<()> {
    println!(
        "| Instances, owners, regions | No filter | Region | Release | Key | Key and release | Key, 8 routes | Id and region | No match | 10 routes | 5% split | Overdue |"
    );
    for shape in SHAPES {
        let mut writer = create_table(shape)?;
        let (reader, mut buffer) = (writer.create_reader()?, InstanceBuffer::default());
        let pick = |selection: Selection<'_>, random| {
            reader.pick_selected("checkout", &selection, random, &[]).ok().map(|route| route.map(|route| route.version))
        };
        let all = Selection::default();
        let (release, absent) = (all.with_metadata(&[("release", "v2")]), all.with_metadata(&[("release", "v3")]));
        let cases: [&mut dyn FnMut(u64) -> bool; 11] = [
            &mut |random| pick(all, random).flatten().is_some(),
            &mut |random| pick(all.with_region("r0"), random).flatten().is_some(),
            &mut |random| pick(release, random).flatten().is_some_and(is_new_release),
            &mut |key| pick(all.with_key(&key.to_le_bytes()), 0).flatten().is_some(),
            &mut |key| pick(release.with_key(&key.to_le_bytes()), 0).flatten().is_some_and(is_new_release),
            &mut |key| {
                let result = reader.lookup_selected_into("checkout", &all.with_key(&key.to_le_bytes()), 8, &mut buffer);
                result.is_ok() && buffer.len() == 8
            },
            &mut |random| pick(all.with_region("r0").with_id("00000000000000"), random) == Some(Some(0)),
            &mut |random| pick(absent, random) == Some(None),
            &mut |random| pick(all.with_min_routes(10), random).flatten().is_some(),
            &mut |random| pick(all.with_split("release", "v2", 5), random).flatten().is_some(),
            &mut |random| pick(all.with_avoid_overdue(), random).flatten().is_some(),
        ];
        print!("| {shape:?} |");
        for call in cases {
            print!(" {:.1?} |", measure_call(&mut writer, call)?);
        }
        println!();
    }
    Ok(())
}
