// The compiler reads this with every program too, for runtime/signals.ts. An editor finds the same names in the
// declarations of Node or the DOM.
interface AbortSignal {
    readonly aborted: boolean;
    readonly reason: unknown;
    throwIfAborted(): void;
    addEventListener(type: "abort", listener: () => void, options?: { once?: boolean }): void;
    removeEventListener(type: "abort", listener: () => void): void;
}

interface AbortController {
    readonly signal: AbortSignal;
    abort(reason?: unknown): void;
}

declare const AbortController: new () => AbortController;
declare const AbortSignal: {
    abort(reason?: unknown): AbortSignal;
    any(signals: Iterable<AbortSignal>): AbortSignal;
};
