//! A client's wait until the fleet shows a write.

use zroute_proto::{PropagationReport, UnknownVersion, WaitId, WaitRequest};

use super::Simulation;
use crate::HostIndex;

impl Simulation {
    /// Starts a wait on the running agent of `host`. Returns its index for [`Self::get_wait_report`].
    pub fn start_wait(&mut self, host: HostIndex, request: WaitRequest) -> Result<usize, UnknownVersion> {
        let index = self.wait_reports.len();
        self.fleet.start_wait(host, WaitId(index as u64), request)?;
        self.wait_reports.push(None);
        Ok(index)
    }

    /// Returns the outcome of a wait that has ended.
    pub fn get_wait_report(&self, index: usize) -> Option<&PropagationReport> {
        self.wait_reports[index].as_deref()
    }
}
