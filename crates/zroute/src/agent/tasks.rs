//! Threads and tasks without which the agent cannot continue.

use std::panic::{AssertUnwindSafe, catch_unwind};

use anyhow::{Context, anyhow};
use tokio::task::JoinSet;

/// The threads and tasks whose failure ends the process.
pub(crate) type EssentialTasks = JoinSet<anyhow::Result<()>>;

/// Starts a thread and adds its result to `tasks`. It must be called within the main runtime.
pub(crate) fn spawn_thread(
    tasks: &mut EssentialTasks,
    name: &'static str,
    run: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
) -> anyhow::Result<()> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let run = move || drop(sender.send(catch_unwind(AssertUnwindSafe(run))));
    std::thread::Builder::new()
        .name(name.to_owned())
        .spawn(run)
        .with_context(|| format!("cannot start thread {name}"))?;
    tasks.spawn(async move { receiver.await?.map_err(|_| anyhow!("the {name} thread panicked"))? });
    Ok(())
}
