// Which disks have no excuse left for being slow. A slow disk drags out the very copying that would excuse it, so
// one slow sync after another counts as one long trouble, and a disk that has lately failed is not excused at all.
#pragma once

#include <map>

#include "cluster/troubles.hpp"
#include "cluster/tuning.hpp"

namespace tandem {

class SlowDisks {
public:
    explicit SlowDisks(const ClusterTuning& tuning) : tuning_(tuning) {}

    void on_failed(BoxId box, Instant now) { failed_at_[box] = now; }

    void observe(const std::vector<Trouble>& troubles, Instant now) {
        std::erase_if(spells_, [&](const auto& spell) { return now - spell.second.last_seen > tuning_.stall; });
        for (const Trouble& trouble : troubles) {
            if (!is_slow_sync(trouble)) continue;
            spells_.try_emplace(trouble.awaited, Spell{now - trouble.length}).first->second.last_seen = now;
        }
    }

    // Whether the trouble is a slow sync on such a disk.
    [[nodiscard]] bool condemns(const Trouble& trouble, Instant now) const {
        const auto failed = failed_at_.find(trouble.awaited);
        const auto spell = spells_.find(trouble.awaited);
        return is_slow_sync(trouble) && ((failed != failed_at_.end() && now - failed->second < tuning_.forgiveness) ||
                                         (spell != spells_.end() && now - spell->second.since >= tuning_.busy_stall));
    }

private:
    struct Spell {
        Instant since;
        Instant last_seen;
    };

    [[nodiscard]] bool is_slow_sync(const Trouble& trouble) const {
        return trouble.fault == BoxFault::stuck_disk && trouble.length >= tuning_.slow_sync();
    }

    ClusterTuning tuning_;
    std::map<BoxId, Instant> failed_at_;
    std::map<BoxId, Spell> spells_;
};

}  // namespace tandem
