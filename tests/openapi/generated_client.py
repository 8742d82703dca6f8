"""Sends and reads through the client that try-public-tools has generated. Give it the path of cluster.json."""
import importlib
import json
import sys
from pathlib import Path

made = importlib.import_module("openapi_client")
access = json.loads(Path(sys.argv[1]).read_text())
client = made.ApiClient(made.Configuration(host=access["endpoints"][0], access_token=access["token"]))
keepers = made.KeeperApi(client)

sent = made.Plain(tiny=-5, mode=made.Mode.idle, text="ü\n", by_name={"a": 1}, tree=made.Tree(children=[made.Tree()]))
statuses = [keepers.send_keeper_plain("a/b", sent, idempotency_key="once").status for _ in range(2)]
assert statuses == ["saved", "duplicate"], statuses
keepers.send_keeper_narrow("a/b", made.Narrow(big=2 ** 63 - 1, day="2027-01-15"), tandem_producer="p", tandem_seq=1)

state = keepers.get_keeper("a/b").state
assert (state.plain.tiny, state.plain.mode, state.plain.text) == (-5, made.Mode.idle, "ü\n"), state
assert (state.narrow.big, state.narrow.day, len(state.plain.tree.children)) == (2 ** 63 - 1, "2027-01-15", 1), state
made.TablesApi(client).set_table_supply(made.Phase(amps=3))
assert made.TablesApi(client).read_table_supply().value.amps == 3
print("The generated client sends and reads.")
