//! Prints the nanoseconds per pick in Rust, for comparison with C and Go. Usage: `measure_pick TABLE APP COUNT`

use std::error::Error;
use std::hint::black_box;
use std::time::Instant;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, path, app, count] = &arguments[..] else { return Err("usage: measure_pick TABLE APP COUNT".into()) };
    let (table, count) = (zroute_table::Reader::open(path)?, count.parse::<u64>()?);
    let start = Instant::now();
    for random in 0..count {
        assert!(matches!(black_box(&table.pick(app, random)), Ok(Some(_))), "app {app} has no fresh route");
    }
    println!("{:.1}", start.elapsed().as_nanos() as f64 / count as f64);
    Ok(())
}
