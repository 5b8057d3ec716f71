# Relayed parts inside a pack

| Test | Old | New | Reason |
| --- | --- | --- | --- |
| `check_output` of `bad_input` and the fuzz targets | A part may be forwarded unvalidated only if it arrived by itself from a node other than its owner | Also if it arrived from such a node inside a pack | Relays pack the parts that they forward, and the fixture did not look inside packs. The golden pack failed the `wire` target. A part from its owner still fails the check |
