"""Kills a single agent while it compacts its log beside 8 writers, deletes its table, and checks all rows (P1).

Usage: storage_compaction_kills.py SEED KILL_COUNT
"""

import itertools
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import REQUEST_ERRORS, Fleet, make_upsert, report_result, wait_until

WRITER_COUNT, ROWS_PER_WRITER = 8, 500
seed, kill_count = map(int, sys.argv[1:3])
generator, serials = random.Random(seed), itertools.count(1)
# The serial of each row's last acknowledged write, or None after a delete.
acknowledged: dict[str, str | None] = {}


def create_change(row_id: str, serial: str | None) -> dict:
    if serial is None:
        return {"op": "delete", "id": row_id}
    return make_upsert(row_id, "web", metadata={"serial": serial, "padding": random.randbytes(450).hex()})


def run_writer(index: int, generator: random.Random) -> dict[str, str | None]:
    """Returns the effect of the transaction that got no reply."""
    while True:
        indexes = generator.sample(range(ROWS_PER_WRITER), generator.choice([1, 1, 5, 40, 100]))
        effect = {f"w{index}-{it}": str(next(serials)) if generator.random() < 0.9 else None for it in indexes}
        try:
            agent.commit_changes(list(itertools.starmap(create_change, effect.items())))
        except REQUEST_ERRORS:
            return effect
        acknowledged.update(effect)


with Fleet(1) as fleet, ThreadPoolExecutor(WRITER_COUNT) as executor:
    agent, interrupted_count = fleet.nodes[0], 0
    staged_path = agent.data_directory / "rows.log.tmp"
    for _ in range(kill_count):
        writers = [executor.submit(run_writer, it, random.Random(generator.random())) for it in range(WRITER_COUNT)]
        time.sleep(0.5)
        deadline = time.monotonic() + 120
        while not staged_path.exists() and time.monotonic() < deadline:
            time.sleep(0.001)
        time.sleep(generator.choice([0, 0.01, 0.03, 0.1, 0.3, 1]))
        agent.kill()
        interrupted_count += staged_path.exists()
        unanswered = [writer.result() for writer in writers]
        agent.table_path.unlink()
        agent.start([], bootstrap=True)
        wait_until(agent.is_ready, 90, "the agent is ready")
        actual = {row_id: row["metadata"]["serial"] for (_, row_id), row in (agent.get_rows() or {}).items()}
        for effect in unanswered:
            if all(actual.get(row_id) == serial for row_id, serial in effect.items()):
                acknowledged.update(effect)
        if wrong_ids := [it for it in acknowledged.keys() | actual.keys() if acknowledged.get(it) != actual.get(it)]:
            report_result(True, f"{len(wrong_ids)} rows differ from their last write: {wrong_ids[:5]}")
    if not interrupted_count:
        raise RuntimeError("no kill has interrupted a compaction")
    report_result(False, f"{interrupted_count} of {kill_count} kills have interrupted a compaction")
