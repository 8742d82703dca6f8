// A shard's latest blanks. A client calls an input refused only if it was its own blank that used the number, and
// under load RecentInputs forgets that within one failover. Blanks are rare, so this list reaches much further back.
#pragma once

#include <algorithm>
#include <vector>

#include "protocol/requests.hpp"

namespace tandem::runtime {

struct RecentBlanks {
    static constexpr std::ptrdiff_t least_kept = 2048;

    struct Blank {
        ProducerId producer{};
        wire::Fixed64 place{};  // A hash of its process and number.
        friend bool operator==(const Blank&, const Blank&) = default;
    };

    std::vector<Blank> oldest_first;

    static Blank blank_for(const request::Input& input) {
        return {input.producer, wire::Fixed64{hash64(input.process, input.seq)}};
    }
    void add(const request::Input& input) {
        if (std::ssize(oldest_first) >= 2 * least_kept)
            oldest_first.erase(oldest_first.begin(), oldest_first.end() - least_kept);
        oldest_first.push_back(blank_for(input));
    }
    [[nodiscard]] bool has_number_of(const request::Input& input) const {
        return std::ranges::count(oldest_first, blank_for(input)) != 0;
    }
    void forget(ProducerId producer) {
        std::erase_if(oldest_first, [&](const Blank& blank) { return blank.producer == producer; });
    }
    friend bool operator==(const RecentBlanks&, const RecentBlanks&) = default;
};

}  // namespace tandem::runtime
