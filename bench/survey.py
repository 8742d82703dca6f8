#!/usr/bin/env python3
"""Runs rows of docs/performance.md by name, one after another, and prints one line of figures for each.

A row may be followed by more flags, as in 'kill --seconds 60'. Most rows need 32 cores, and some need root.
"""
import argparse
import json
import os
import re
import shlex
import signal
import subprocess
import sys
import time
from typing import Any

NATIONAL = '--load national --boxes 6 --nodes 4'
SITES = '--load national --processes 4104000 --boxes 9 --nodes 3 --zones 3 --fault zone --storms 1 --seconds 30'
LARGE_METERS = f'{NATIONAL} --processes 1026000 --state-bytes 2048 --shards 60 --rate 30000 --seconds 20'
# The loss of a site in a storm on 24 crowded machines, at a fifth of the size. Its settings are frozen, so that no
# change can be tuned to it by moving them. journal/rough-machines.md derives each.
ROUGH = ('--load national --processes 8208000 --boxes 9 --nodes 3 --lanes 1 --shards 36 --zones 3 '
         '--zone-round-trip-ms 10 --box-cores 3 --short-boxes 2 --stall-every 20 --link-mb 80 --packet-us 20 '
         '--fault zone --storms 1 --seconds 30 --warm-up 3 --max-wait 120 --patience 60 --where')
RELAY = '--load relay --boxes 5 --nodes 8 --processes 303300 --window 524288 --seconds 8'
ROWS = {
    'kill': '--full --fault kill --seconds 15',
    'twenty-kills': '--full --kills 20',
    'peak': '--full --rate 5e6 --fault kill --seconds 60',
    'past-capacity': '--full --rate 15e6 --warm-up 0 --seconds 10 --threads 13 --operator --max-wait 120 '
                     '--patience 120',
    'five-boxes': '--full --boxes 5 --nodes 4 --seconds 12',
    'five-boxes-small-state': '--full --boxes 5 --nodes 4 --state-bytes 1024 --seconds 8',
    'quiet': '--processes 100 --rate 1000 --seconds 5',
    '400-boxes': '--boxes 400 --nodes 1 --processes 100000 --state-bytes 1024 --rate 200000 --consoles 1000 '
                 '--clients 25 --fault kill',
    'kill-two': '--full --fault kill-two --seconds 9',
    'node': '--full --fault node --seconds 9',
    **{fault: f'--full --fault {fault} --fault-seconds 4 --seconds 9'
       for fault in ('pause', 'disk', 'cut', 'one-way', 'loss')},
    'blackout': '--full --fault blackout --seconds 9 --max-wait 60',
    'zone': '--full --boxes 24 --zones 3 --fault zone --seconds 9',
    'split': '--full --splits 3 --seconds 12',
    'deploy': '--full --deploys 1 --seconds 12',
    'backup': '--full --backups 1 --seconds 12',
    'broadcast-and-scan': '--full --broadcasts 2 --scans 2 --seconds 16',
    'relay': RELAY,
    'relay-grouped': f'{RELAY} --grouped',
    'large-state': '--full --processes 30000 --state-bytes 262144 --large 10 --large-bytes 67108864 --fault kill '
                   '--seconds 9',
    'pairs': '--full --load pairs --seconds 5',
    'hot': '--full --load hot --rate 800000 --seconds 5',
    'fan-out': '--full --load fan-out --processes 20000 --rate 400000 --seconds 5',
    'idle': '--full --load idle --seconds 5',
    'consumer': '--load consumer --nodes 4 --seconds 10',
    'interfaces': '--load interfaces --seconds 21',
    '4-million': f'{NATIONAL} --processes 4104000 --fault kill --seconds 25',
    '10-million': f'{NATIONAL} --processes 10260000 --storms 3 --seconds 21',
    'queries': f'{NATIONAL} --processes 10260000 --queries 10 --seconds 20',
    '40-million': f'{NATIONAL} --processes 41040000 --shards 192 --rate 500000 --storms 1 --fault kill --seconds 30 '
                  '--max-wait 60',
    'in-memory': LARGE_METERS,
    'beyond-memory': f'{LARGE_METERS} --memory 110MB',
    'sites': SITES,
    'far-sites': f'{SITES} --zone-round-trip-ms 10',
    'rough': ROUGH,
}
SWITCHES = ('--full', '--grouped', '--where')  # Those of the rows' flags that take no value.

# The short label of each figure. Waits are in milliseconds.
LABELS = {
    'messages_per_second': 'rate', 'p50_ms': 'p50', 'p99_ms': 'p99', 'longest_wait_ms': 'longest',
    'longest_record_ms': 'record', 'longest_ack_ms': 'ack', 'steady_longest_wait_ms': 'steady', 'repair_ms': 'repair',
    'needless_failovers': 'needless', 'cores': 'cores', 'generator_cores': 'generator', 'stolen_cores': 'stolen',
    'slowest_sync_ms': 'sync', 'memory_mib': 'MiB', 'disk_mib': 'disk', 'events_per_core_second': 'events/core',
    'memory_bytes_per_meter': 'B/meter', 'latest_timer_ms': 'timer', 'storm_longest_wait_ms': 'storm',
    'storm_own_longest_ms': 'own', 'operator_longest_ms': 'operator', 'sent_bytes_per_event': 'B/event',
    'packets_per_second': 'packets', 'loads': 'loads', 'primaries_replaced': 'replaced',
    **{f'{drill}_{figure}': label for drill in ('split', 'deploy', 'backup', 'broadcast', 'scan', 'query')
       for figure, label in (('ms', drill), ('p99_ms', 'its-p99'), ('longest_wait_ms', 'its-longest'))},
}
# The figures to show for each item of these lists.
LISTS = {
    'faults': ('longest_wait_ms', 'rejoin_longest_wait_ms', 'memory_mib', 'disk_mib'),
    'storms': ('longest_wait_ms',),
    'interfaces': ('name', 'per_second', 'p50_ms'),
    'consumers': ('name', 'per_second', 'p99_ms'),
}


def show(value: Any) -> str:
    if isinstance(value, dict):
        return '/'.join(map(show, value.values()))
    if isinstance(value, float):
        return f'{value:.0f}' if value >= 100 else f'{value:.3g}'
    return '-' if value is None else str(value)


def summary(figures: dict[str, Any]) -> str:
    words = [f'{label}={show(figures[name])}' for name, label in LABELS.items() if figures.get(name) is not None]
    for name, fields in LISTS.items():
        if figures.get(name):
            words += [f'{name}:', *(show({field: item.get(field) for field in fields}) for item in figures[name])]
    return ' '.join(words)


def run(command: list[str], limit: float) -> tuple[bool, str]:
    """Says whether the run passed, and gives its figures or its last words, and any table of --where."""
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as bench:
        try:
            out, progress = bench.communicate(timeout=limit)
        except subprocess.TimeoutExpired:
            bench.send_signal(signal.SIGINT)  # It then stops its cluster.
            out, progress = bench.communicate()
    line = summary(json.loads(out)) if out else ''
    table = re.search(r'^Times count from.*\|$', progress, re.MULTILINE | re.DOTALL)
    if bench.returncode != 0:
        last_words = (progress.replace(table[0], '') if table else progress).strip().splitlines()[-3:]
        line = f'FAILED {line} ' + ' | '.join(' '.join(said.split()) for said in last_words if said)
    return bench.returncode == 0, f'{line}\n\n{table[0]}\n' if table else line


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog='Rows: ' + ', '.join(ROWS))
    parser.add_argument('rows', nargs='+', metavar='ROW')
    parser.add_argument('--tandem', default='tandem', help='the program to run')
    parser.add_argument('--flags', default='', help="for every row, such as '--spares 1 --program FILE' for 0.5.1")
    parser.add_argument('--limit', type=float, default=900, help='give a run up after so many seconds')
    options = parser.parse_args()
    rows = [shlex.split(row) for row in options.rows]
    for row in rows:
        if not row or row[0] not in ROWS:
            parser.error(f'{shlex.join(row)!r} is no row; --help lists them')
    all_passed = True
    for name, *more in rows:
        flags = shlex.split(ROWS[name])
        for flag in more:
            if flag.startswith('--') and flag in flags:
                del flags[flags.index(flag):flags.index(flag) + (1 if flag in SWITCHES else 2)]
        os.sync()  # So that no run pays for the writes of the one before.
        began = time.monotonic()
        passed, line = run([options.tandem, 'bench', '--json', *flags, *more, *shlex.split(options.flags)],
                           options.limit)
        print(f'{shlex.join([name, *more])} ({time.monotonic() - began:.0f} s): {line}', flush=True)
        all_passed &= passed
    return 0 if all_passed else 1


if __name__ == '__main__':
    sys.exit(main())
