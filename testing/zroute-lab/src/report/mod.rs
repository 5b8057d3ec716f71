//! The forms of a report: tables, JSON and a plot.

mod completion;
mod plot;
mod stalls;
mod text;

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};

use crate::Report;

impl Report {
    /// Writes `report.txt`, `report.json` and `report.svg` into `directory`.
    pub fn write_files(&self, directory: &Path) -> Result<()> {
        fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let files = [
            ("report.txt", self.format_text()),
            ("report.json", serde_json::to_string_pretty(self)?),
            ("report.svg", plot::draw_report(self)?),
        ];
        for (name, content) in files {
            let path = directory.join(name);
            fs::write(&path, content).with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(())
    }
}
