//! Background tasks that save state files.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};
use zroute_proto::{Contacts, HealthAges};

use super::data_directory::{CONTACTS_FILE, DataDirectory, HEALTH_FILE, QUARANTINE_FILE, USERS_FILE};
use super::{Agent, KnownUsers};

/// Bounds the disk load of a stream of rejections, and spaces the retries of a failed save.
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// The interval between saves of [`HealthAges`] starts at this, and grows by one part in [`AGE_INTERVAL_DIVISOR`] each
/// time. So a long lease causes few saves, and a kill loses at most that part of the process's time.
const FIRST_AGE_INTERVAL: Duration = Duration::from_millis(100);
const AGE_INTERVAL_DIVISOR: u32 = 4;

/// Runs `save_file` in the blocking pool, and reports its failure as a warning. Returns whether it succeeded.
async fn save_state(
    agent: &Arc<Agent>,
    file_name: &'static str,
    save_file: impl FnOnce(&DataDirectory) -> io::Result<()> + Send + 'static,
) -> bool {
    let agent = agent.clone();
    let save = move || {
        let error = save_file(&agent.directory).err();
        agent.set_warning(file_name, error.as_ref().map(|error| format!("cannot save {file_name}: {error}")));
        error.is_none()
    };
    spawn_blocking(save).await.unwrap_or(false)
}

pub(super) async fn save_quarantine(agent: &Arc<Agent>) -> bool {
    let entries = agent.quarantine.list_entries();
    save_state(agent, QUARANTINE_FILE, move |directory| directory.save_state(QUARANTINE_FILE, &entries)).await
}

pub(super) async fn persist_quarantine(agent: Arc<Agent>) -> anyhow::Result<()> {
    loop {
        agent.quarantine.wait_for_change().await;
        while !save_quarantine(&agent).await {
            sleep(MIN_SAVE_INTERVAL).await;
        }
        sleep(MIN_SAVE_INTERVAL).await;
    }
}

pub(super) async fn persist_contacts(
    agent: Arc<Agent>,
    mut contacts: watch::Receiver<Option<Contacts>>,
) -> anyhow::Result<()> {
    while contacts.changed().await.is_ok() {
        loop {
            let Some(latest) = contacts.borrow_and_update().clone() else { break };
            if save_state(&agent, CONTACTS_FILE, move |directory| directory.save_contacts(&latest)).await {
                break;
            }
            sleep(MIN_SAVE_INTERVAL).await;
        }
    }
    Ok(())
}

pub(super) async fn persist_known_users(
    agent: Arc<Agent>,
    mut users: watch::Receiver<KnownUsers>,
) -> anyhow::Result<()> {
    while users.changed().await.is_ok() {
        let latest = users.borrow_and_update().clone();
        if !save_state(&agent, USERS_FILE, move |directory| directory.save_state(USERS_FILE, &latest)).await {
            users.mark_changed();
            sleep(MIN_SAVE_INTERVAL).await;
        }
    }
    Ok(())
}

/// Saves nothing once each lease has been renewed or has ended, and each check has run.
///
/// `is_file_in_use` tells whether the file has any age at the start.
pub(super) async fn persist_health_ages(agent: Arc<Agent>, mut is_file_in_use: bool) -> anyhow::Result<()> {
    let mut interval = FIRST_AGE_INTERVAL;
    let mut due_time = Instant::now() + interval;
    loop {
        // Only a file with ages can become outdated.
        sleep_until(if is_file_in_use { Instant::now() + FIRST_AGE_INTERVAL } else { due_time }).await;
        let is_due = due_time <= Instant::now();
        let export = agent.protocol.run_query(move |driver| {
            let is_outdated = driver.node.are_health_ages_outdated();
            (is_outdated, (is_due || is_outdated).then(|| driver.node.export_health_ages()).flatten())
        });
        let Ok((is_outdated, ages)) = export.await else { return Ok(()) };
        if is_due {
            if agent.is_published() && ages.is_some() {
                interval += interval / AGE_INTERVAL_DIVISOR;
            }
            due_time = Instant::now() + interval;
        }
        let Some(ages) = ages else { continue };
        let has_ages = ages != HealthAges::default();
        if has_ages || is_file_in_use {
            let save_file = move |directory: &DataDirectory| {
                let result = directory.save_state(HEALTH_FILE, &ages);
                // This needs no space. Without the file a lease ends late, and with an outdated one early.
                if result.is_err() && is_outdated {
                    let _ = directory.remove_state(HEALTH_FILE);
                }
                result
            };
            let is_saved = save_state(&agent, HEALTH_FILE, save_file).await;
            is_file_in_use = has_ages || !is_saved;
        }
    }
}
