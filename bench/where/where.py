#!/usr/bin/env python3
"""Shows where the time goes in a run of the benchmark, on one machine or on many. See docs/benchmark.md."""
import argparse
import json
import signal
from pathlib import Path

import machines
import tabling
from sampling import Sampler, read, save


def watch(options: argparse.Namespace) -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM})
    cluster = json.loads(read(options.cluster))
    boxes = json.loads(options.boxes)
    samplers = []
    for box in boxes:
        sampler = Sampler(box['pid'], box['cpus'], len(boxes), box['thieves'])
        sampler.ask_box(cluster, box['endpoint'])
        sampler.start()
        samplers.append(sampler)
    signal.sigwait({signal.SIGTERM})
    for sampler in samplers:
        sampler.ended.set()
    for box, sampler in zip(boxes, samplers):
        save({'role': 'box', 'name': box['name'], 'round_trip': options.round_trip, **sampler.finish(),
              'log': read(box['log']).splitlines()[-2000:]}, options.results / f'{box["name"]}.json.gz')
    save({'role': 'load', 'name': 'load', 'waits': json.loads(read(options.results / 'waits.json') or '{}')},
         options.results / 'load.json.gz')
    (options.results / 'waits.json').unlink(missing_ok=True)


def add_prepare(command: argparse.ArgumentParser) -> None:
    command.set_defaults(act=machines.prepare)
    command.add_argument('kit', type=Path, help='the folder to copy to every machine')
    command.add_argument('name', help='of these programs and this cluster; a kit can hold several')
    command.add_argument('--prefix', type=Path, required=True, help='an installation, or a build folder')
    command.add_argument('--boxes-prefix', type=Path, help="another for the boxes, such as an earlier release's")
    command.add_argument('--boxes', type=int, default=24, help='a third of them in each site')
    command.add_argument('--host', required=True, help="a machine's address, with {} for its number")
    command.add_argument('--port', type=int, default=7400, help='with no {} in --host, it rises by 10 for each box')
    command.add_argument('--init', default='', help="more flags for `tandem init`, as in --init='--shards 192'")
    command.add_argument('--hold', type=machines.parse_hold, action='append', default=[], metavar='BOX=CORES',
                         help='keep that box to so many cores of its machine, as in --hold b9=4')


def add_machine(command: argparse.ArgumentParser) -> None:
    command.set_defaults(act=machines.play)
    command.add_argument('number', type=int, help='from 0. The first are the boxes, and the rest make the load')
    command.add_argument('machines', type=int, help='how many there are')
    command.add_argument('start', type=int, help='the Unix time at which the first load begins, after its fill')
    command.add_argument('results', type=Path, help='gets a file in a folder for each run')
    command.add_argument('runs', nargs='+', metavar='name', help='what to run in turn, as named to `prepare`')
    command.add_argument('--load', default='--full', help="flags for `tandem bench`, as in --load='--full --rate 2e6'")
    command.add_argument('--seconds', type=int, default=40, help='to measure, with the storm in the middle')
    command.add_argument('--lasts', type=int, default=110, help="seconds from a load's start until all is ended")
    command.add_argument('--fill', type=int, default=65, help='seconds for each later cluster to start and be filled')
    command.add_argument('--no-death', dest='dies', action='store_false', help='let the first site live')
    command.add_argument('--scratch', type=Path, default=Path('/var/tmp'), help="for the box's data")


def add_table(command: argparse.ArgumentParser) -> None:
    command.set_defaults(act=tabling.print_tables)
    command.add_argument('results', type=Path, help='searched at any depth. Files belong to the run of their folder')
    command.add_argument('--run', default='', help='only the runs whose names begin so')
    command.add_argument('--boxes', action='store_true', help='add a row for every box')
    command.add_argument('--slots', action='store_true', help='add a row for each moment')


def add_watch(command: argparse.ArgumentParser) -> None:
    command.set_defaults(act=watch)
    command.add_argument('cluster', type=Path)
    command.add_argument('boxes')
    command.add_argument('round_trip', type=float)
    command.add_argument('results', type=Path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    add_prepare(commands.add_parser('prepare', help='pack programs and a new cluster for many machines'))
    add_machine(commands.add_parser('machine', help="play one machine's part; every machine runs it from the kit"))
    add_table(commands.add_parser('table', help='print the table of each run, from the files of all its machines'))
    add_watch(commands.add_parser('watch', help="sample this machine's boxes until SIGTERM, for `tandem bench`"))
    options = parser.parse_args()
    options.act(options)


if __name__ == '__main__':
    main()
