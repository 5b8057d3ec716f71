//! Deterministic rows and changes.

use std::net::Ipv6Addr;

use serde::{Deserialize, Serialize};

/// The maximum number of rows that one lookup returns.
pub(crate) const LOOKUP_LIMIT: usize = 16;
const ROWS_PER_APP: u32 = 10;
const SEED: u64 = 1;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Row {
    pub(crate) id: u32,
    pub(crate) app: String,
    pub(crate) address: String,
    pub(crate) port: u16,
    pub(crate) state: String,
    /// Starts at 1, and grows by 1 with each change of the row.
    pub(crate) version: u32,
}

pub(crate) struct Workload {
    pub(crate) rows: Vec<Row>,
    /// A permutation of the row ids, through which the changes cycle.
    change_order: Vec<u32>,
    change_count: usize,
}

impl Workload {
    /// The sizes of the apps follow a Zipf distribution with exponent 1.
    pub(crate) fn new(row_count: u32) -> Self {
        let mut random = fastrand::Rng::with_seed(SEED);
        let mut total_weight = 0.0;
        let cumulative_weights: Vec<f64> = (1..=row_count.div_ceil(ROWS_PER_APP))
            .map(|rank| {
                total_weight += 1.0 / f64::from(rank);
                total_weight
            })
            .collect();
        let create_row = |id: u32| {
            let weight = random.f64() * total_weight;
            let app_rank = cumulative_weights.partition_point(|cumulative| *cumulative < weight);
            let address = Ipv6Addr::new(
                0xfdaa,
                0,
                app_rank as u16,
                0xa7b,
                random.u16(..0x100),
                random.u16(..),
                random.u16(..),
                2,
            );
            let (app, address) = (format!("app-{app_rank}"), address.to_string());
            Row { id, app, address, port: random.u16(8000..9000), state: "running".into(), version: 1 }
        };
        let rows = (0..row_count).map(create_row).collect();
        let mut change_order: Vec<u32> = (0..row_count).collect();
        random.shuffle(&mut change_order);
        Self { rows, change_order, change_count: 0 }
    }

    /// Toggles the state of the next row and increments its version.
    pub(crate) fn generate_change(&mut self) -> Row {
        let row = &mut self.rows[self.change_order[self.change_count % self.change_order.len()] as usize];
        self.change_count += 1;
        row.version += 1;
        row.state = if row.version % 2 == 1 { "running" } else { "stopped" }.into();
        row.clone()
    }

    pub(crate) fn get_version_sum(&self) -> u64 {
        (self.rows.len() + self.change_count) as u64
    }
}
