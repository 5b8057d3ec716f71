// Repeated refreshes. Each part of the page has its own, so that a slow one does not delay the others.

const MIN_RETRY_DELAY_MS = 1000;

/**
 * Calls `refresh` while the page is visible, `intervalMs` after the previous call has ended, so that requests to a slow
 * agent do not accumulate.
 * @param {() => Promise<void>} refresh
 * @param {number} intervalMs
 * @param {(error: Error) => void} handleFailure
 * @returns {() => void} Ends the current or the next wait.
 */
export function startPolling(refresh, intervalMs, handleFailure) {
  let timer = 0;
  let isRunning = false;
  let isRequested = false;

  async function runRefresh() {
    isRequested = true;
    if (isRunning || document.hidden) return;
    clearTimeout(timer);
    [isRunning, isRequested] = [true, false];
    let delayMs = intervalMs;
    await refresh().catch((error) => {
      delayMs = Math.max(intervalMs, MIN_RETRY_DELAY_MS);
      handleFailure(error);
    });
    isRunning = false;
    timer = setTimeout(runRefresh, isRequested ? 0 : delayMs);
  }

  document.addEventListener("visibilitychange", runRefresh);
  runRefresh();
  return runRefresh;
}
