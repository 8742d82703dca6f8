// The marks that gateways give their clients, and what they make of one.
#pragma once

#include "base/box_ids.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {

using MarkVerdict = ClientHistory::Verdict;

inline ClientHistory& client_history_at(Cluster& cluster, BoxId box) {
    return cluster.host(box)->lane(0).gateway().dispatcher().history();
}

inline HistoryMark highest_mark(Cluster& cluster) {
    HistoryMark mark = 0;
    for (const BoxId box : box_ids(cluster.box_count())) {
        if (cluster.host(box) != nullptr) mark = std::max(mark, client_history_at(cluster, box).mark());
    }
    return mark;
}

inline BoxId judging_box(const Cluster& cluster) {
    return static_cast<BoxId>(std::ranges::find_if(cluster.map().boxes, &Box::serves) - cluster.map().boxes.begin());
}

inline MarkVerdict verdict_on(Cluster& cluster, HistoryMark mark) {
    const BoxId box = judging_box(cluster);
    ClientHistory& history = client_history_at(cluster, box);
    if (history.judge(mark) != MarkVerdict::undecided) return history.judge(mark);
    const auto has_ended = std::make_shared<bool>();
    cluster.host(box)->lane(0).gateway().post_soon(
        [=, &history] { history.inquire(mark, [=] { *has_ended = true; }); });
    EXPECT_TRUE(cluster.run_until([&] { return *has_ended; }));
    return history.judge(mark);
}

}  // namespace tandem::sim
