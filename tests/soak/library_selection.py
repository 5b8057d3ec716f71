"""Checks the shares of picks and keys, the equality of key orders between servers, and the keys that a change moves."""

import subprocess
from pathlib import Path

from harness import Fleet, make_upsert
from library_client import Table, build_c_program

with Fleet(4, regions=("nrt",)) as fleet:
    apps = []
    for prefix, width, row_count in [
        ("a", 1, 3),
        ("b", 2, 30),
        ("c", 5, 4),
        ("d", 11, 4),
        ("e", 15, 20),
        ("f", 30, 4),
        ("g", 60, 20),
        ("h", 9, 120),
        ("i", 4, 400),
    ]:
        apps.append(f"{prefix}-{width}-{row_count}")
        for owner, node in enumerate(fleet.nodes):
            node.commit_changes(
                [
                    make_upsert(
                        f"{prefix}{index:0{width}}",
                        apps[-1],
                        address=f"127.0.0.2:{1 + owner * 5000 + index}",
                        weight=[100, 30, 500][(index + owner) % 3],
                        metadata={"release": f"v{index % 20}"},
                    )
                    for index in range(max(1, row_count >> owner))
                ]
            )
    fleet.wait_for_equal_digests(20)
    program = build_c_program(Path(__file__).with_name("library_distribution.c"), fleet.directory)
    subprocess.run([program, fleet.nodes[0].table_path, "400000", *apps], check=True)
    fleet.nodes[0].commit_changes([make_upsert(f"extra-{index}", apps[-1]) for index in range(400)])
    fleet.wait_for_equal_digests(20)
    tables = [Table(node.table_path) for node in fleet.nodes]

    def list_names(table, app, **filters):
        return tuple(route.get_name() for route in table.list_routes(app, **filters)[1])

    print(
        "orders that differ between servers:",
        sum(len({list_names(table, app, key=f"k{key}") for table in tables}) > 1 for app in apps for key in range(50)),
    )
    for app, instance_id in ((apps[1], "b01"), (apps[-1], "i0001")):
        print(
            app,
            "orders that an id filter changes, of 200:",
            sum(
                list_names(tables[0], app, key=f"k{key}", instance_id=instance_id)
                != tuple(name for name in list_names(tables[0], app, key=f"k{key}") if name.endswith("/" + instance_id))
                for key in range(200)
            ),
        )
