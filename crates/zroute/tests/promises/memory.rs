//! Bounds on the memory that an agent uses beside its table.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use zroute_fleet::Agent;

/// The kernel refuses an agent more heap and stack than this.
const MAX_DATA_BYTES: u64 = 512 << 20;
/// Resident memory that an agent may use beside its table.
const MAX_PRIVATE_MIB: u64 = 128;

pub(crate) fn limit_memory(agent: &Agent) -> Result<()> {
    let process_id = Pid::from_raw(agent.get_process_id().context("the agent has exited")? as i32);
    prlimit(process_id, Resource::Data, Rlimit { current: Some(MAX_DATA_BYTES), maximum: Some(MAX_DATA_BYTES) })?;
    Ok(())
}

fn read_private_mib(agent: &Agent) -> Result<u64> {
    let status =
        fs::read_to_string(format!("/proc/{}/status", agent.get_process_id().context("the agent has exited")?))?;
    let kibibytes = status.split_whitespace().skip_while(|word| *word != "RssAnon:").nth(1).context("no RssAnon")?;
    Ok(kibibytes.parse::<u64>()? >> 10)
}

/// Runs `task`, and fails if one of `agents` uses more than [`MAX_PRIVATE_MIB`] meanwhile.
pub(crate) async fn check_memory_during<'a, T>(
    step: &str,
    agents: impl IntoIterator<Item = &'a Agent> + Copy,
    task: impl Future<Output = Result<T, impl Into<anyhow::Error>>>,
) -> Result<T> {
    let (mut task, mut peak_mib) = (std::pin::pin!(task), 0);
    let result = loop {
        for agent in agents {
            peak_mib = peak_mib.max(read_private_mib(agent)?);
        }
        if let Ok(result) = tokio::time::timeout(Duration::from_millis(1), &mut task).await {
            break result.map_err(Into::into).context(step.to_owned())?;
        }
    };
    println!("{step}: an agent used up to {peak_mib} MiB beside its table");
    ensure!(peak_mib <= MAX_PRIVATE_MIB, "{step}: an agent used {peak_mib} MiB beside its table");
    Ok(result)
}
