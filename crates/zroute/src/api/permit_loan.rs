//! Raises the capacity of a semaphore temporarily.

use std::sync::Arc;

use futures_util::TryFutureExt;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Adds one permit to a semaphore. Its drop removes one again, as soon as one is free.
pub(super) struct PermitLoan {
    semaphore: Arc<Semaphore>,
    runtime: Handle,
}

impl PermitLoan {
    pub(super) fn new(semaphore: Arc<Semaphore>) -> Self {
        semaphore.add_permits(1);
        Self { semaphore, runtime: Handle::current() }
    }
}

impl Drop for PermitLoan {
    fn drop(&mut self) {
        self.runtime.spawn(self.semaphore.clone().acquire_owned().map_ok(OwnedSemaphorePermit::forget));
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::yield_now;

    use super::*;

    #[tokio::test]
    async fn capacity_is_restored_if_the_loan_ends_while_all_permits_are_held() {
        let semaphore = Arc::new(Semaphore::new(1));
        let loan = PermitLoan::new(semaphore.clone());
        let permits = semaphore.try_acquire_many(2).unwrap();
        drop(loan);
        yield_now().await;
        drop(permits);
        yield_now().await;
        assert_eq!(semaphore.available_permits(), 1);
    }
}
