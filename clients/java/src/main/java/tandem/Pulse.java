package tandem;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Watches over one request, and tells a dead box from a slow shard long before a deadline could. A box that has gone
 * quiet is pinged, and counts as dead only if another box, pinged later, answers first. So a slow network accuses
 * nobody.
 */
final class Pulse {
    private static final double STEP = 0.005;
    private static final double LONGEST_STEP = 0.1; // So that a wait notices soon that its client was closed.
    private static final int FIRST_WITNESSES = 2; // One of these answers, unless a whole zone is lost.
    private static final int MOST_WITNESSES = 12;

    private final Boxes boxes;
    private final String endpoint;
    private final Map<String, CompletableFuture<Boolean>> witnesses = new LinkedHashMap<>();
    private double heartbeat;
    private double silence;
    private double pingedAt;
    private CompletableFuture<Boolean> own;
    private String witness;

    Pulse(Boxes boxes, String endpoint) {
        this.boxes = boxes;
        this.endpoint = endpoint;
    }

    void allow(double newHeartbeat, double newSilence) {
        heartbeat = newHeartbeat;
        silence = newSilence;
    }

    /** The box that answered in place of a dead one, or null. */
    String witness() {
        return witness;
    }

    /** Is told for how long the box has been quiet. Throws to give it up, or says when to be asked again. */
    double watch(double quiet) throws IOException {
        if (quiet > silence + 4 * boxes.pings().slowest()) {
            throw new IOException(String.format(Locale.ROOT, "silent for %.1f s", quiet));
        }
        if (quiet == 0 || own != null && own.getNow(false)) {
            pingedAt = quiet + heartbeat;
            own = null;
            witnesses.clear();
        }
        if (own != null) {
            judge(quiet - pingedAt);
        } else if (quiet < pingedAt) {
            return Math.min(Math.max(pingedAt - quiet, STEP), LONGEST_STEP);
        } else {
            own = boxes.pings().ping(endpoint);
        }
        return STEP;
    }

    private void judge(double unanswered) throws IOException {
        // The grace can grow meanwhile, since a slow witness shows a slow link.
        double grace = Math.max(heartbeat * 2 / 3, Math.min(1.5 * boxes.pings().slowest(), Pings.LONGEST_GRACE));
        if (unanswered < grace) {
            return;
        }
        List<String> others = boxes.othersThan(endpoint);
        // A zone that the cluster can lose has under half of the boxes.
        int further = unanswered >= 3 * grace ? Math.min(others.size() / 2, MOST_WITNESSES) : 0;
        others.stream()
                .limit(Math.max(FIRST_WITNESSES, further))
                .forEach(other -> witnesses.computeIfAbsent(other, boxes.pings()::ping));
        for (var other : witnesses.entrySet()) {
            if (other.getValue().getNow(false)) {
                witness = other.getKey();
                throw new IOException("silent, while other boxes answer");
            }
        }
    }
}
