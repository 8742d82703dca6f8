/**
 * - `refused`: the request is invalid.
 * - `denied`: the token is unknown, or does not allow this, or the cluster has gone back since this client saw it.
 * - `unavailable`: no box served it in time, the window is full, or the client is closed.
 * - `unknown`: an input was given up on after it had left. Only this kind may have been applied.
 */
export type ErrorKind = "refused" | "denied" | "unavailable" | "unknown";

export class TandemError extends Error {
    override readonly name = "TandemError";

    constructor(
        readonly kind: ErrorKind,
        message: string,
        readonly status?: number,
    ) {
        super(message);
    }
}

/** For an answer that is no box's, as a proxy's. It counts as a lost connection, unless it is about the size. */
export function errorOfStranger(status: number): TandemError {
    return new TandemError(
        [413, 414, 431].includes(status) ? "refused" : "unavailable",
        `HTTP status ${status}`,
        status,
    );
}

export function errorOfStatus(status: number, detail: string): TandemError {
    // 410: the cluster has lost what this client saw.
    if (status === 401 || status === 403 || status === 410) return new TandemError("denied", detail, status);
    const mayPass = status === 408 || status === 429 || status >= 500;
    return new TandemError(mayPass ? "unavailable" : "refused", detail, status);
}
