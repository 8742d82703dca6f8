package tandem;

import java.security.SecureRandom;
import java.util.HexFormat;

/** A name under which a client numbers its inputs. It says when it expires, so the cluster can drop its numbers. */
final class Producer {
    /** The cluster remembers an applied input for at least a day. Half of that is left for the clocks' errors. */
    static final long SURELY_REMEMBERED_SECONDS = 12 * 3600;

    private static final long LIFETIME_SECONDS = 7 * 24 * 3600;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final String name;
    private volatile Producer successor;

    Producer(long nowSeconds) {
        byte[] random = new byte[12];
        RANDOM.nextBytes(random);
        name = "tandem-until-" + (nowSeconds + LIFETIME_SECONDS) + "-" + HexFormat.of().formatHex(random);
    }

    String name() {
        return name;
    }

    Producer latest() {
        Producer producer = this;
        while (producer.successor != null) {
            producer = producer.successor;
        }
        return producer;
    }

    /** For one that has expired. The time is the cluster's, since this machine's clock may be wrong. */
    Producer renewed(long nowSeconds) {
        if (successor == null) {
            successor = new Producer(nowSeconds);
        }
        return latest();
    }
}
