// One reader's position, and the records that have arrived for it and are not yet taken. Does no I/O.
import { errorOfStatus, type TandemError } from "./error.js";
import type { OutputEvent } from "./events.js";
import type { OutputRecord } from "./types.js";

const mostWaitingChars = 2_000_000;

export class Reader {
    error?: TandemError;
    private readonly waiting: OutputRecord[] = [];
    private waitingChars = 0;
    private wasReset = false;
    private onChange?: () => void;

    /** `after` is the number of the last record that has arrived. */
    constructor(
        readonly process: string,
        public after: number,
        public era: number,
    ) {}

    /** False once it has failed, or while it is so far behind that the cluster had better keep its records. */
    get wantsMore(): boolean {
        return !this.error && this.waitingChars < mostWaitingChars;
    }

    /** A gap needs no handling, since it shows in the next record's number. */
    hear(event: OutputEvent): void {
        if (event.kind === "record") {
            const record: OutputRecord = {
                ...event.record,
                number: event.number,
                era: this.era,
                missed: event.number - this.after - 1,
            };
            if (this.wasReset) record.reset = true;
            this.wasReset = false;
            this.after = event.number;
            this.waiting.push(record);
            this.waitingChars += event.chars;
        } else if (event.kind === "reset") {
            this.after = event.after;
            this.era = 0;
            this.wasReset = true;
        } else if (event.kind === "era") {
            this.era = event.era;
        } else if (event.kind === "refused") {
            this.error = errorOfStatus(event.status, event.detail);
        }
        this.wake();
    }

    takeAll(): OutputRecord[] {
        this.waitingChars = 0;
        return this.waiting.splice(0);
    }

    nextChange(): Promise<void> {
        return new Promise((resolve) => (this.onChange = resolve));
    }

    wake(): void {
        this.onChange?.();
        this.onChange = undefined;
    }
}
