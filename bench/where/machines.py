"""A site dies in a storm, on many machines: packs what they need, and plays one machine's part."""
import argparse
import contextlib
import json
import os
import shlex
import shutil
import signal
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from sampling import Json, Sampler, family, read, save, time_round_trip

SITES = 3
WARM_UP = 5
DEATH_AFTER = 0.3  # The storm's start.
MODULE = 'lib/tandem/national.so'
HELD = 'held.json'  # The boxes that may use only some of their cores, with how many.
SYSTEM_LIBRARIES = ('libc.', 'libm.', 'libgcc_s.', 'libstdc++.')


def pack_program(program: Path, folder: Path) -> None:
    """Copies it with the libraries that a bare system may lack."""
    for part in ('bin', 'lib'):
        (folder / part).mkdir(parents=True)
    subprocess.run(['strip', '--strip-debug', '-o', folder / 'bin' / program.name, program], check=True)
    needs = subprocess.run(['ldd', program], capture_output=True, text=True, check=False).stdout
    for words in map(str.split, needs.splitlines()):
        if len(words) > 2 and words[2].startswith('/') and not words[0].startswith(SYSTEM_LIBRARIES):
            shutil.copy(words[2], folder / 'lib' / words[0])


def parse_hold(text: str) -> tuple[str, int]:
    box, _, cores = text.partition('=')
    return box, int(cores)


def prepare(options: argparse.Namespace) -> None:
    folder = options.kit / options.name
    etcd = shutil.which('etcd')
    if folder.exists() or etcd is None:
        raise SystemExit(f'{folder} exists already' if etcd else 'etcd is not installed')
    boxes_prefix = options.boxes_prefix or options.prefix
    for needed in (boxes_prefix / 'bin/tandem', boxes_prefix / MODULE, options.prefix / 'bin/tandem-bench'):
        if not needed.exists():
            raise SystemExit(f'{needed} is missing: build or install it first')
    pack_program(boxes_prefix / 'bin/tandem', folder / 'box')
    shutil.copy(etcd, folder / 'box/bin')
    pack_program(options.prefix / 'bin/tandem-bench', folder / 'load')
    words = []
    for box in range(options.boxes):
        port = options.port + (0 if '{}' in options.host else 10 * box)
        words += ['--box', f'b{box}={options.host.format(box)}:{port}',
                  '--zone', f'b{box}=z{box * SITES // options.boxes}']
    subprocess.run([boxes_prefix / 'bin/tandem', 'init', '--dir', folder / 'cluster', '--module',
                    boxes_prefix / MODULE, *words, *shlex.split(options.init)],
                   check=True, stdout=subprocess.DEVNULL)
    (folder / HELD).write_text(json.dumps(dict(options.hold)))
    for script in Path(__file__).parent.glob('*.py'):
        if script.parent.resolve() != options.kit.resolve():
            shutil.copy(script, options.kit)


@dataclass
class Run:
    options: argparse.Namespace
    kit: Path  # Of this run's programs and cluster.
    start: int
    scratch: Path

    def __post_init__(self) -> None:
        # A copy, since a host marks its file as used. The file names its module by where it was made.
        self.config = Path(shutil.copytree(self.kit / 'cluster', self.scratch / 'cluster'))
        for file in self.config.glob('*.toml'):
            lines = file.read_text().splitlines()
            file.write_text(''.join('module = "national.so"\n' if line.startswith('module =') else f'{line}\n'
                                    for line in lines))
        self.cluster = json.loads(read(self.config / 'cluster.json'))
        self.boxes = len(self.cluster['endpoints'])
        self.end = self.start + self.options.lasts
        # Measuring begins 1.12 s after the warm-up, and the storm has its middle second.
        self.storm = self.start + WARM_UP + 1.12 + self.options.seconds / 2 - 0.5

    def launch(self, role: str, words: list[object], out: str) -> subprocess.Popen[bytes]:
        programs = self.kit / role
        paths = {'PATH': f'{programs}/bin:{os.environ["PATH"]}', 'LD_LIBRARY_PATH': f'{programs}/lib'}
        with (self.scratch / out).open('a') as output, (self.scratch / 'log').open('a') as log:
            return subprocess.Popen(list(map(str, words)), stdout=output, stderr=log, env=os.environ | paths)

    def log(self) -> list[str]:
        return [line[:240] for line in read(self.scratch / 'log').splitlines()[-2000:]]

    def play_box(self, number: int) -> Json:
        held = json.loads(read(self.kit / HELD)).get(f'b{number}')
        cpus = sorted(os.sched_getaffinity(0))[:held]
        host = self.launch('box', ['taskset', '--cpu-list', ','.join(map(str, cpus)),
                                   'tandem', 'host', '--config', self.config / f'b{number}.toml',
                                   '--data', self.scratch / 'data', '--allow-volatile-data'], 'log')
        try:
            sampler = Sampler(host.pid, cpus)
            sampler.ask_box(self.cluster, self.cluster['endpoints'][number])
            sleep_until(self.start - 2)
            across = self.cluster['endpoints'][(number + self.boxes // SITES + 1) % self.boxes]
            result: Json = {'role': 'box', 'name': f'b{number}', 'round_trip': time_round_trip(across)}
            sampler.start()
            if self.options.dies and number * SITES // self.boxes == 0:
                sleep_until(self.storm)
                pids = family(host.pid)
                sleep_until(self.storm + DEATH_AFTER)
                signal_all(pids, signal.SIGSTOP)  # A dead site sends no resets.
                result['died_at'] = time.time()
            sleep_until(self.end)
            return result | sampler.finish() | {'exit': host.poll(), 'log': self.log()}
        finally:
            signal_all(family(host.pid), signal.SIGKILL)
            host.wait()

    def await_health(self) -> None:
        while time.time() < self.start:
            if self.launch('box', ['tandem', 'status', '--wait', '--cluster', self.config / 'cluster.json'],
                           'status').wait() == 0:
                return
            time.sleep(1)

    def play_load(self, part: int, parts: int) -> Json:
        self.await_health()
        bench = self.launch('load', [
            'tandem-bench', '--cluster', self.config / 'cluster.json', '--load', 'national', '--zones', SITES,
            '--fault', 'zone' if self.options.dies else 'none', '--storms', 1, '--seconds', self.options.seconds,
            '--warm-up', WARM_UP, '--seed', self.start, '--parts', parts, '--part', part, '--start-at', self.start,
            '--max-wait', 120, '--patience', 60, '--json', '--where-files', self.scratch,
            *shlex.split(self.options.load)], 'figures')
        try:
            sampler = Sampler(bench.pid)
            sleep_until(self.start - 2)
            sampler.start()
            for limit in (self.end - 5, self.end - 1):
                with contextlib.suppress(subprocess.TimeoutExpired):
                    bench.wait(max(limit - time.time(), 0))
                bench.terminate()  # It still writes the waits that it has seen.
        finally:
            bench.kill()
            bench.wait()
        return {'role': 'load', 'name': f'load{part}', **sampler.finish(), 'log': self.log(),
                'figures': json.loads(read(self.scratch / 'figures') or '{}'),
                'waits': json.loads(read(self.scratch / 'waits.json') or '{}')}


def sleep_until(moment: float) -> None:
    time.sleep(max(moment - time.time(), 0))


def signal_all(pids: list[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def play(options: argparse.Namespace) -> None:
    """Every machine keeps to the same clock, so no box of one run can meet the cluster of another."""
    gap = 5  # For the end of each run, in which its files are written and its data deleted.
    kits = [Path(__file__).resolve().parent / name for name in options.runs]
    for kit in kits:
        boxes = len(json.loads(read(kit / 'cluster/cluster.json') or '{}').get('endpoints', []))
        if not 0 < boxes < options.machines:
            raise SystemExit(f'{kit} has {boxes} boxes, and the load needs one more machine' if boxes else
                             f'{kit} is not prepared')
    if time.time() > options.start:
        raise SystemExit('the start has passed: give a later time')
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the box ends too.
    for turn, kit in enumerate(kits):
        start = options.start + turn * (options.lasts + gap + options.fill)
        if turn > 0:
            sleep_until(start - options.fill)
        with tempfile.TemporaryDirectory(prefix='tandem-where-', dir=options.scratch) as scratch:
            run = Run(options, kit, start, Path(scratch))
            result = (run.play_box(options.number) if options.number < run.boxes else
                      run.play_load(options.number - run.boxes, options.machines - run.boxes))
            save(result, options.results / f'{turn + 1}-{kit.name}' / f'{result["name"]}.json.gz')
        if result['role'] == 'load':
            figures = result['figures']
            told = {name: figures.get(name) for name in ('p50_ms', 'p99_ms', 'longest_wait_ms', 'needless_failovers')}
            print(f'{turn + 1}-{kit.name}:', told if figures.get('ok') else figures.get('error') or result['log'][-1:],
                  flush=True)
    sleep_until(run.end + gap)  # A load ends early, and one that was played next would fill the old cluster.
