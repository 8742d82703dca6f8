"""Makes the calls of one case with the Python library. README.md says what it takes and prints."""
import itertools
import sys

import tandem

PROCESS = "tally/a"
CONSUMER = "books"
MINUTES = 600


def flood(client: tandem.Client, count: int, run: int) -> None:
    inputs = ((PROCESS, "Add", {"amount": amount}, str(amount) if run and amount // run % 2 else None)
              for amount in range(1, count + 1))
    print("saved", client.send_many(inputs, lambda _place, _error: None))


def make(client: tandem.Client, call: list[str]) -> None:
    match call:
        case ["send", amount, *keys]:
            client.send(PROCESS, "Add", {"amount": int(amount)}, key=keys[0] if keys else None)
            print("saved")
        case ["ask", amount, *keys]:
            print("total", client.ask(PROCESS, "Add", {"amount": int(amount)}, key=keys[0] if keys else None)["total"])
        case ["flood", count, run]:
            flood(client, int(count), int(run))
        case ["follow", after, era, count]:
            for record in itertools.islice(client.follow(PROCESS, int(after), int(era)), int(count)):
                missed = f" missed {record.missed}" if record.missed else ""
                print(f"record {record.number} era {record.era}{missed}{' reset' * record.reset}")
        case ["consume", after, count]:
            for kept in itertools.islice(client.consume(CONSUMER, after=None if after == "-" else after), int(count)):
                print(f"consumed {kept.id}{' missed' * kept.missed}{' reset' * kept.reset}")
        case ["query", sql]:
            for row in client.query(sql):
                print("total", row["total"])
        case ["ack", through]:
            client.consume(CONSUMER).ack(through)
            print("saved")


def main(manner: str, endpoints: str, *calls: str) -> None:
    access = {"endpoints": endpoints.split(","), "token": "token"}
    client = tandem.Client(access, heartbeat=MINUTES, silence=MINUTES) if manner == "patient" else tandem.Client(access)
    for call in calls:
        try:
            make(client, call.split())
        except tandem.TandemError as error:
            print(error.kind)


if __name__ == "__main__":
    main(*sys.argv[1:])
