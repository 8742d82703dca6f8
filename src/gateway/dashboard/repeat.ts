/** Runs the task now and then after each pause, until the signal fires. Runs never overlap. */
export async function repeat(pauseMs: number, signal: AbortSignal, task: () => Promise<void> | void): Promise<void> {
    while (!signal.aborted) {
        await task();
        await new Promise((resolve) => setTimeout(resolve, pauseMs));
    }
}

/** Returns a function that stops the watch, if it runs, and starts it afresh. It stops for good with the session. */
export function restartable(session: AbortSignal, watch: (signal: AbortSignal) => void): () => void {
    let running: AbortController | undefined;
    session.addEventListener("abort", () => running?.abort());
    return () => {
        if (session.aborted) return;
        running?.abort();
        running = new AbortController();
        watch(running.signal);
    };
}
