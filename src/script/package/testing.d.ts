// Runs a module on a simulated cluster: Tandem's own replication and runtime, on a seeded network, disk and clock.
// The same seed and the same calls always give the same run. Values have the JSON form that clients use.
/* eslint-disable @typescript-eslint/no-unnecessary-type-parameters -- A type argument says what the JSON holds. */

export interface TestOptions {
    seed?: number;
    boxes?: number;
    /** What `now()` is once the cluster has started. By default, a fixed day in 2027. */
    start?: Date;
}

export interface ServiceAttempt {
    /** What follows the service's name, such as "/pay". */
    path: string;
    /** The same in every attempt of one call. */
    key: string;
}

/** Time passes only inside a call that waits. One that cannot finish rejects with the cause and the seed. */
export class TestCluster {
    /** A module, here and in `deploy`, is a `.ts` file, which is built first, or a `.so` file. */
    static start(module: string, options?: TestOptions): Promise<TestCluster>;
    close(): Promise<void>;

    /** Starts an input on its way. As a real client does, the kit sends it again until it is saved. */
    submit(process: string, message: string, body?: object): Promise<void>;
    /** Submits an input, and waits for the reply. */
    call<Reply>(process: string, message: string, body?: object): Promise<Reply>;
    /** Submits an input, and tells why it was refused, if it was. */
    whyRefused(process: string, message: string, body?: object): Promise<string | null>;

    /** As the commands do. They reject if they are refused. */
    deploy(module: string, drops?: string[]): Promise<void>;
    resume(process: string, options?: { skip?: boolean }): Promise<void>;
    /** Resolves with false if no handler of the process is waiting. */
    cancel(process: string): Promise<boolean>;
    setTable(name: string, value: object): Promise<void>;

    /**
     * `answer` stands for an outside service. It returns the reply, or undefined for a failure such as 503, after which
     * the call is tried again. If it throws, the service has refused. It must not use the cluster.
     */
    serve<Request>(
        service: string,
        answer: (request: Request, attempt: ServiceAttempt) => object | undefined,
    ): Promise<void>;

    runUntilSaved(): Promise<void>;
    runFor(ms: number): Promise<void>;
    /** Sets the clocks forward at once. */
    skip(ms: number): Promise<void>;
    now(): Promise<number>;

    /** Boxes are numbered from 0. */
    primaryOf(process: string): Promise<number>;
    kill(box: number): Promise<void>;
    restart(box: number): Promise<void>;
    pause(box: number, ms: number): Promise<void>;

    state<State>(process: string): Promise<State>;
    /** The records of that type that the process's output still keeps, oldest first. */
    output<Record>(process: string, type: string): Promise<Record[]>;
    isRunning(process: string): Promise<boolean>;
    whyParked(process: string): Promise<string | null>;
    logs(process: string): Promise<string[]>;
}
