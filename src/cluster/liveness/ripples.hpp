// Shows that every serving box is alive, in a few bytes at any size. A box tells its neighbours, for each number of
// hops, since when it has heard of all the boxes that near. The oldest of their words is its own for one hop more.
// It says nothing of who is missing: for that a box asks for everyone's age.
#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <vector>

#include "cluster/post.hpp"

namespace tandem {

class Ripples {
public:
    static constexpr std::size_t most_hops = 9;  // Among 4,000 boxes, none is further than 7 from another.
    using Times = std::array<Instant, most_hops + 1>;

    // Forgets all, since hops are now counted in another graph.
    void reset(const std::vector<BoxId>& neighbours) {
        words_.clear();
        for (const BoxId box : neighbours) words_[box].fill(long_ago);
    }

    void take(BoxId neighbour, std::size_t hops, Instant heard) {
        const auto word = words_.find(neighbour);
        if (word != words_.end() && hops <= most_hops) word->second[hops] = std::max(word->second[hops], heard);
    }

    // By hops.
    [[nodiscard]] Times all_heard(Instant now) const {
        Times heard;
        heard.fill(now);
        for (const auto& [box, word] : words_) {
            for (std::size_t hops = 1; hops <= most_hops; ++hops) heard[hops] = std::min(heard[hops], word[hops - 1]);
        }
        return heard;
    }

private:
    boost::container::flat_map<BoxId, Times> words_;
};

}  // namespace tandem
