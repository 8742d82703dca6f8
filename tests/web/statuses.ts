// Made-up statuses, for shapes and states that a test cannot afford to run.
import type { BoxFigures, BoxStatus, Status } from "tandem-client";

export function figures(uptime_ms: number, events_logged: number): BoxFigures {
    return {
        uptime_ms,
        events_logged,
        messages_taken: 0,
        requests_refused: 0,
        journal_bytes: 0,
        longest_commit_ms: 9,
        longest_turn_ms: 1,
        cpu_percent: 40,
        memory_bytes: 64e9,
        memory_available_bytes: 16e9,
        disk_bytes: 1e12,
        disk_available_bytes: 5e10,
        erased_through: 0,
    };
}

export function box(id: number, changes: Partial<BoxStatus> = {}): BoxStatus {
    return {
        id,
        name: `b${id}`,
        address: "127.0.0.1",
        port: 0,
        zone: null,
        state: "up",
        since_ms: 0,
        reachable: true,
        primaries: 160,
        backups: 320,
        ...changes,
    };
}

export function status(changes: Partial<Status>): Status {
    return {
        healthy: true,
        can_lose: 2,
        can_lose_zone: false,
        longest_wait_ms: 9,
        advice: [],
        alerts: [],
        answered_by: "b0",
        now_ms: 0,
        in_touch: true,
        coordinator: "b0",
        module: null,
        deploying: null,
        restore: null,
        failovers: 0,
        processes: 300_000,
        parked: 0,
        types: [],
        shards: {
            total: 4000,
            safe: 4000,
            degraded: 0,
            stopped: 0,
            lost: 0,
            unanswered: 0,
            overloaded: 0,
            moving: 0,
            busiest: [],
        },
        etcd: { quorum: true, leader: "b0", seats: ["b0", "b1", "b2", "b3", "b4"], wanted: 5 },
        boxes: [],
        timeline: [],
        ...changes,
    };
}
