//! A writer process is paused and killed at random points, while reader processes verify every answer.
//!
//! Each commit rewrites whole apps under a new generation number, and all content is a function of the app, ID and
//! generation. So a reader can tell a torn, reused, mixed or outdated answer from the answer alone.

use std::{
    net::{Ipv6Addr, SocketAddr},
    path::Path,
    sync::atomic::Ordering::SeqCst,
    thread,
    time::Duration,
};

use rustix::process::{Pid, Signal, kill_process};
use xxhash_rust::xxh3::xxh3_64;
use zroute_sys::SharedWords;
use zroute_table::{InstanceBuffer, LookupError, OwnerIndex, OwnerVisibility, Query, Reader, Row, Writer};

use crate::fixture::{TestProcess, add_owners, create_row, wait_until};

const FAULT_COUNT: u64 = 300;
const READER_COUNT: usize = 2;
const OWNER_COUNT: usize = 50;
/// The largest size of each app. Generations vary the size, so that lists burst and branches collapse.
const APP_SIZES: [u64; 8] = [1, 2, 3, 12, 40, 150, 150, 3000];
// Indexes into the shared progress words.
const LAST_GENERATION: usize = 0;
const PUBLICATION_COUNT: usize = 1;
const COMMITTED_GENERATIONS: usize = 2;
const READ_COUNTS: usize = COMMITTED_GENERATIONS + APP_SIZES.len();

fn hash_values(values: [u64; 3]) -> u64 {
    xxh3_64(values.map(u64::to_le_bytes).as_flattened())
}

fn compute_app_size(app: usize, generation: u64) -> u64 {
    1 + hash_values([app as u64, generation, 0]) % APP_SIZES[app]
}

/// App 5 has a single owner.
fn compute_owner(app: usize, index: u64) -> usize {
    if app == 5 { 1 } else { hash_values([app as u64, index, 1]) as usize % OWNER_COUNT }
}

fn compute_content(app: usize, index: u64, generation: u64) -> (SocketAddr, u16, Vec<u8>) {
    let value = hash_values([app as u64, index, generation]);
    let address = SocketAddr::new(Ipv6Addr::from_bits(u128::from(value) * 0x1_0000_0001).into(), value as u16);
    // Rows with an even index have the same metadata, so they share a template.
    let metadata_value = hash_values([app as u64, index * (index % 2), generation]);
    (address, (value >> 16) as u16 | 1, metadata_value.to_le_bytes().repeat((metadata_value >> 40) as usize % 6))
}

fn write_app(writer: &mut Writer, app: usize, generation: u64) {
    for index in 0..APP_SIZES[app] {
        let (owner, id) = (OwnerIndex(compute_owner(app, index) as u16), format!("{app}-{index}"));
        if index < compute_app_size(app, generation) {
            let (address, weight, metadata) = compute_content(app, index, generation);
            let row = Row { address, weight, metadata: &metadata, version: generation, ..create_row(&id, &id[..1]) };
            writer.upsert_row(owner, &row);
        } else {
            writer.delete_row(owner, &id);
        }
    }
}

fn run_writer(directory: &Path, progress: &SharedWords) -> ! {
    let mut writer = Writer::create(directory.join("table")).unwrap();
    add_owners(&mut writer, OWNER_COUNT, 3);
    let regions = [0, 1, 2].map(|index| writer.add_region(&format!("region-{index}")).unwrap());
    let hidden_owner = writer.add_owner("hidden", regions[0]).unwrap();
    let generation = progress[LAST_GENERATION].fetch_add(1, SeqCst) + 1;
    (0..APP_SIZES.len()).for_each(|app| write_app(&mut writer, app, generation));
    writer.commit();
    writer.publish().unwrap();
    progress[PUBLICATION_COUNT].fetch_add(1, SeqCst);
    loop {
        let generation = progress[LAST_GENERATION].fetch_add(1, SeqCst) + 1;
        let app =
            hash_values([generation, 2, 2]) as usize % (APP_SIZES.len() - usize::from(!generation.is_multiple_of(8)));
        write_app(&mut writer, app, generation);
        // A growing number of other apps makes the directory and the file grow.
        let other_app = format!("other-{}", generation % 5000);
        writer.upsert_row(OwnerIndex(0), &create_row(&other_app, &other_app));
        // This row exists only while its owner is unroutable.
        writer.upsert_row(hidden_owner, &create_row("hidden", "hidden"));
        writer.commit();
        progress[COMMITTED_GENERATIONS + app].store(generation, SeqCst);
        writer.delete_row(hidden_owner, "hidden");
        writer.commit();
        writer.set_owner_visibility(hidden_owner, OwnerVisibility::Routable);
        writer.set_region_order(&[regions[generation as usize % 3]]);
        writer.renew_freshness();
        if generation.is_multiple_of(64) {
            // Successive owners get the same index, and each names its row after itself.
            let node = format!("temporary-{generation}");
            let owner = writer.add_owner(&node, regions[1]).unwrap();
            writer.set_owner_visibility(owner, OwnerVisibility::Routable);
            writer.upsert_row(owner, &create_row(&node, "temporary"));
            writer.commit();
            writer.remove_owner(owner);
        }
        writer.set_owner_visibility(hidden_owner, OwnerVisibility::Hidden);
    }
}

/// Checks an instance's ID, node and region, and returns its index in the app.
fn check_identity(app: usize, [id, node, region]: [&str; 3], generation: u64) -> u64 {
    let index = id.strip_prefix(&format!("{app}-")).unwrap().parse().unwrap();
    let owner = compute_owner(app, index);
    assert_eq!([node, region], [format!("node-{owner}"), format!("region-{}", owner % 3)]);
    assert!(index < compute_app_size(app, generation));
    index
}

fn run_reader(directory: &Path, progress: &SharedWords, reader_index: usize) -> ! {
    let reader = Reader::open(directory.join("table")).unwrap();
    let pick = |app: &str, random| reader.pick(app, random).or_else(LookupError::into_last_known).unwrap();
    let (mut seen_generations, mut buffer) = ([0; APP_SIZES.len()], InstanceBuffer::default());
    loop {
        let random = hash_values([progress[READ_COUNTS + reader_index].fetch_add(1, SeqCst), reader_index as u64, 3]);
        let app = random as usize % APP_SIZES.len();
        let committed = progress[COMMITTED_GENERATIONS + app].load(SeqCst);
        let route = pick(&app.to_string(), random).expect("an app has no route");
        assert!(route.version >= committed.max(seen_generations[app]), "pick went backward");
        let index = check_identity(app, [route.id(), route.node(), route.region()], route.version);
        let (address, weight, _) = compute_content(app, index, route.version);
        assert_eq!((route.address, route.weight), (address, weight));

        let limit = if random >> 60 == 0 { usize::MAX } else { 8 };
        let status = reader.lookup_into(&app.to_string(), Query { limit, ..Query::default() }, &mut buffer);
        status.or_else(LookupError::into_last_known).unwrap();
        let generation = buffer.iter().next().expect("an app has no instance").version;
        assert!(generation >= route.version, "lookup went backward");
        seen_generations[app] = generation;
        let mut indexes = std::collections::BTreeSet::new();
        for instance in buffer.iter() {
            assert_eq!(instance.version, generation, "lookup mixed two commits");
            let index = check_identity(app, [instance.id, instance.node, instance.region], generation);
            assert_eq!(
                (instance.address, instance.weight, instance.metadata.to_vec()),
                compute_content(app, index, generation)
            );
            assert!(indexes.insert(index));
        }
        assert_eq!(indexes.len(), limit.min(compute_app_size(app, generation) as usize));
        assert!(buffer.iter().is_sorted_by_key(|instance| instance.region_rank));
        for _ in 0..16 {
            assert_eq!(pick("hidden", random), None);
            assert!(pick("temporary", random).is_none_or(|route| route.id() == route.node()));
        }
    }
}

fn send_signal(process: &TestProcess, signal: Signal) {
    kill_process(Pid::from_child(&process.0), signal).unwrap();
}

#[test]
fn readers_get_right_answers_while_the_writer_is_paused_and_killed() {
    if let Some((role, directory)) = TestProcess::get_role() {
        let progress = SharedWords::open(directory.join("progress")).unwrap();
        match role.parse() {
            Ok(reader_index) => run_reader(&directory, &progress, reader_index),
            Err(_) => run_writer(&directory, &progress),
        }
    }
    let directory = tempfile::tempdir().unwrap();
    let progress = SharedWords::create(directory.path().join("progress"), READ_COUNTS + READER_COUNT).unwrap();
    let spawn = |role: &str| TestProcess::spawn(role, directory.path(), "");
    let wait_for_progress = |process: &mut TestProcess, index: usize, amount: u64| {
        let target = progress[index].load(SeqCst) + amount;
        wait_until("a process makes progress", || {
            assert_eq!(process.0.try_wait().unwrap(), None, "the process of progress word {index} failed");
            progress[index].load(SeqCst) >= target
        });
    };
    let mut writer = spawn("writer");
    wait_until("the table is published", || progress[PUBLICATION_COUNT].load(SeqCst) > 0);
    let mut readers: Vec<_> = (0..READER_COUNT).map(|index| spawn(&index.to_string())).collect();
    for fault in 0..FAULT_COUNT {
        let random = hash_values([fault, 4, 4]);
        thread::sleep(Duration::from_micros(random % 10_000));
        assert_eq!(writer.0.try_wait().unwrap(), None, "the writer failed");
        let kind = random >> 32 & 7;
        if kind < 4 {
            // The writer reuses memory while a reader is stopped in the middle of a lookup.
            let reader = &readers[fault as usize % READER_COUNT];
            send_signal(reader, Signal::STOP);
            wait_for_progress(&mut writer, LAST_GENERATION, 1 + random % 500);
            send_signal(reader, Signal::CONT);
            continue;
        }
        send_signal(&writer, if kind < 6 { Signal::STOP } else { Signal::KILL });
        readers.iter_mut().zip(READ_COUNTS..).for_each(|(reader, index)| wait_for_progress(reader, index, 100));
        if kind < 6 {
            send_signal(&writer, Signal::CONT);
        } else {
            drop(writer);
            writer = spawn("writer");
        }
    }
    readers.iter_mut().zip(READ_COUNTS..).for_each(|(reader, index)| wait_for_progress(reader, index, 100));
    wait_for_progress(&mut writer, LAST_GENERATION, 3);
    assert_eq!(std::fs::read_dir(&directory).unwrap().count(), 2, "killed writers left files behind");
}

#[test]
fn continuous_bulk_write_does_not_starve_a_read_of_the_whole_app() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = Writer::create(directory.path().join("table")).unwrap();
    let (owners, reader) = (add_owners(&mut writer, 100, 3), writer.create_reader().unwrap());
    let ids: Vec<_> = (0..100_000).map(|index| index.to_string()).collect();
    let mut batches = ids.chunks(1000).zip(owners).cycle();
    let mut write_batch = || {
        let (batch, owner) = batches.next().unwrap();
        batch.iter().for_each(|id| writer.upsert_row(owner, &create_row(id, "web")));
        writer.commit();
        while writer.run_maintenance() {}
    };
    (0..100).for_each(|_| write_batch());
    let reading = thread::spawn(move || {
        let mut buffer = InstanceBuffer::default();
        for _ in 0..20 {
            reader.lookup_into("web", Query::default(), &mut buffer).or_else(LookupError::into_last_known).unwrap();
            assert_eq!(buffer.len(), 100_000);
        }
    });
    wait_until("the reads finish", || {
        (0..100).for_each(|_| write_batch());
        reading.is_finished()
    });
    reading.join().unwrap();
}
