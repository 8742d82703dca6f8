// The engine has only the language, so these stand in for the web's classes of the same names.
import { host } from "./host.js";

let abortSignal: (signal: AbortSignal, reason: unknown) => void;

function abortError(): Error {
    return Object.assign(new Error("This operation was aborted"), { name: "AbortError" });
}

export class AbortSignal {
    #state: { reason: unknown } | undefined;
    readonly #listeners = new Set<() => void>();
    /** The signals that `any` has made of this one. They are told after its own listeners. */
    readonly #joints: AbortSignal[] = [];

    static {
        abortSignal = (signal, reason): void => {
            if (signal.#state) return;
            signal.#state = { reason: reason === undefined ? abortError() : reason };
            for (const listener of signal.#listeners) listener();
            signal.#listeners.clear();
            for (const joint of signal.#joints) abortSignal(joint, signal.reason);
        };
    }

    static abort(reason?: unknown): AbortSignal {
        const signal = new AbortSignal();
        abortSignal(signal, reason);
        return signal;
    }

    static any(signals: Iterable<AbortSignal>): AbortSignal {
        const joint = new AbortSignal();
        for (const signal of signals) {
            if (signal.aborted) return AbortSignal.abort(signal.reason);
            signal.#joints.push(joint);
        }
        return joint;
    }

    get aborted(): boolean {
        return this.#state !== undefined;
    }

    get reason(): unknown {
        return this.#state?.reason;
    }

    throwIfAborted(): void {
        if (this.#state) throw this.#state.reason;
    }

    addEventListener(_type: "abort", listener: () => void): void {
        this.#listeners.add(listener);
    }

    removeEventListener(_type: "abort", listener: () => void): void {
        this.#listeners.delete(listener);
    }
}

export class AbortController {
    readonly signal = new AbortSignal();

    abort(reason?: unknown): void {
        abortSignal(this.signal, reason);
    }
}

export function signalIn(options: { signal?: unknown } | undefined): AbortSignal | undefined {
    const signal = options?.signal;
    if (signal === undefined || signal instanceof AbortSignal) return signal;
    return host.fail("a wait's signal must be that of an AbortController");
}
