// The shapes of what a cluster sends. docs/http.md and docs/status.md say what each field means.

/** A 64-bit field: a number up to 2^53 - 1, and a bigint beyond. */
export type Int64 = number | bigint;

/** One process type as a program sees it. `inputs` and `outputs` go from a struct's name to its fields. */
export interface ProcessType {
    state: unknown;
    inputs: object;
    outputs: object;
}

/** The types of a client that declares none. */
export type AnyTypes = Record<
    string,
    { state: unknown; inputs: Record<string, object>; outputs: Record<string, unknown> }
>;

/**
 * A record of a process's output. `missed` counts those just before it that were no longer kept. `reset` says that the
 * cluster went back to an earlier history, which lacks the records that this reader saw with this number and higher.
 * A reader that resumes from both `number` and `era` is told of every reset.
 */
export type OutputRecord<Outputs = Record<string, unknown>> = {
    [Type in keyof Outputs]: {
        number: number;
        era: number;
        missed: number;
        reset?: true;
        type: Type;
        body: Outputs[Type];
    };
}[keyof Outputs];

/**
 * A record from a consumer. Acknowledge its `id`, or store that and resume from it. `reset` says that the cluster went
 * back to an earlier history, so numbers that this reader has seen may come again. `missed` says that records before
 * this one were acknowledged while this reader was away. `plain_id` is there once a restore or a recovery has made it
 * differ from `number`, and goes on rising through those. `perhaps_repeated` says that this reader may have had the
 * record under another id, before a recovery or a reset.
 */
export type ConsumedRecord<Outputs = Record<string, unknown>> = {
    [Type in keyof Outputs]: {
        process: string;
        number: number;
        plain_id?: number;
        id: string;
        reset?: true;
        missed?: true;
        perhaps_repeated?: true;
        type: Type;
        body: Outputs[Type];
    };
}[keyof Outputs];

export interface Parked {
    reason: string;
    sender: string;
    since_us: Int64;
    waiting: number;
    event: { type: string; body?: unknown };
}

export interface ProcessSummary {
    name: string;
    box: string;
    boxes: string[];
    shard: number;
    events: number;
    events_per_second: number;
    records: number;
    cpu_ms_per_second: number;
    memory_bytes: number;
    mail: number;
    timers: number;
    pressed: boolean;
    parked: false | Parked;
}

export interface Process<State = unknown> extends ProcessSummary {
    state: State;
}

export interface ListOptions {
    prefix?: string;
    parked?: boolean;
    sort?: "name" | "busy" | "events" | "cpu" | "memory" | "mail";
    limit?: number;
    after?: string;
}

export interface Listing {
    processes: ProcessSummary[];
    total: number;
    silent_shards: number;
    next?: string;
}

export interface NodeStatus {
    primaries: number;
    backups: number;
    restarts: number;
}

export interface BoxFigures {
    uptime_ms: number;
    events_logged: number;
    messages_taken: number;
    requests_refused: number;
    journal_bytes: Int64;
    longest_commit_ms: number;
    longest_turn_ms: number;
    cpu_percent: number;
    memory_bytes: number;
    memory_available_bytes: number;
    disk_bytes: number;
    disk_available_bytes: number;
    erased_through: number;
}

/** The part of `docs/work.md` that says whether a box has room. A box of 0.6.1 has neither field. */
export interface BoxWork {
    room?: {
        short_of: "cores" | "links" | null;
        cores: number;
        idle_cores: number;
        stolen_cores: number;
        capacity_percent: number;
        slowed: boolean;
        spare_percent: number;
        core_wait_percent: number;
        lane_delay_ms: number;
        link_delay_ms: number;
    };
    relieved_of?: Record<"cores" | "links" | "node" | "balance", number>;
}

export interface BoxStatus {
    id: number;
    name: string;
    address: string;
    port: number;
    zone: string | null;
    state: "up" | "down" | "draining" | "drained" | "removed";
    since_ms: number;
    fault?: string;
    reachable: boolean;
    primaries: number;
    backups: number;
    load_percent?: number;
    work?: BoxWork;
    nodes?: NodeStatus[];
    figures?: BoxFigures;
}

export interface Milestone {
    at_ms: number;
    kind: string;
    text: string;
    box?: string;
    took_ms?: number;
}

export interface Incident {
    at_ms: number;
    until_ms: number;
    longest_wait_ms: number;
    outage_ms: number;
    boxes: string[];
    unheard: string[];
    turned_away: boolean;
    text: string;
}

export interface Action {
    at_ms: number;
    token: string;
    box: string;
    request: string;
    status: number;
}

export interface ChartSample {
    at_ms: number;
    events_per_second: number;
    longest_wait_ms: number;
}

/** docs/history.md says what each field means. */
export interface ClusterHistory {
    now_ms: number;
    incidents: Incident[];
    actions: Action[];
    timeline: Milestone[];
    step_ms: number;
    samples: ChartSample[];
}

export interface ShardLoad {
    shard: number;
    box: string;
    events_per_second: number;
    overloaded: boolean;
}

export interface ShardsStatus {
    total: number;
    safe: number;
    degraded: number;
    stopped: number;
    lost: number;
    /** The answering box cannot tell how these are. A box of 0.6.0 counts them as stopped. */
    unknown?: number;
    unanswered: number;
    overloaded: number;
    moving: number;
    /** A box of 0.5 leaves this out. */
    busiest?: ShardLoad[];
}

export interface Status {
    healthy: boolean;
    can_lose: number;
    can_lose_zone: boolean;
    longest_wait_ms: number;
    advice: string[];
    alerts: { box: string; text: string }[];
    answered_by: string;
    now_ms: number;
    in_touch: boolean;
    coordinator: string | null;
    module: string | null;
    deploying: string | null;
    restore: "unfinished" | "held" | null;
    /** A box of 0.6.1 leaves it out. */
    latest_erasure?: number;
    failovers: number;
    processes: number;
    parked: number;
    types: { type: string; processes: number; parked: number; inputs: Int64; messages: Int64; records: Int64 }[];
    shards: ShardsStatus;
    etcd: { quorum: boolean; leader: string | null; seats: string[]; wanted: number };
    boxes: BoxStatus[];
    timeline: Milestone[];
}
