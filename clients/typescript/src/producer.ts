// The names under which a client numbers its inputs. Each says when it expires, so the cluster can drop its numbers.
import { randomName } from "./random.js";

const lifetimeSeconds = 7 * 24 * 3600;
/** The cluster remembers an applied input for at least a day. Half of that is left for the clocks' errors. */
export const surelyRememberedMs = 12 * 3600 * 1000;

export class Producer {
    readonly name: string;
    private successor?: Producer;

    constructor(nowSeconds = Date.now() / 1000) {
        this.name = `tandem-until-${Math.floor(nowSeconds) + lifetimeSeconds}-${randomName()}`;
    }

    get latest(): Producer {
        return this.successor?.latest ?? this;
    }

    /** For one that has expired. The time is the cluster's, since this machine's clock may be wrong. */
    renewed(nowSeconds: number): Producer {
        this.successor ??= new Producer(nowSeconds);
        return this.latest;
    }
}
