// Finds out that this lane's own box is the one with the bad network. That needs no verdict, and so no working link to
// the coordinator. A link is *bad* if it has lately stalled while the kernel was sending packets again. A peer that is
// only busy or paused never causes that, because its kernel goes on acknowledging (journal/standing-aside.md).
//
// A lane with more bad links than other boxes' faults can explain *stands aside*. It still logs and votes, but it gives
// up its primaries, and its box sends its clients away.
#pragma once

#include <boost/container/flat_map.hpp>

#include "base/ids.hpp"

namespace tandem {

struct LaneContext;

class OwnLinks {
public:
    explicit OwnLinks(LaneContext& lane) : lane_(lane) {}

    void sweep();
    // That partner has said `are_mostly_bad` of its own links.
    void on_bad_links_of(BoxId box);

    [[nodiscard]] bool has_bad_links(BoxId box) const;
    [[nodiscard]] bool are_mostly_bad() const { return are_mostly_bad_; }
    [[nodiscard]] bool stands_aside() const { return stands_aside_; }
    // For how long most of its links have gone on stalling since it stood aside. Zero unless they still do.
    [[nodiscard]] Duration sick_for() const;
    // A link that has stalled may lose only large packets, so each of the others is then tried with one now and then.
    bool take_turn_to_pad(BoxId box);

private:
    static constexpr Instant not_yet{-std::chrono::hours(1)};

    struct Link {
        Instant loses_until;
        Instant bad_at = not_yet;
        Instant other_end_bad_until;
        Instant pad_at;
    };

    LaneContext& lane_;
    boost::container::flat_map<BoxId, Link> links_;
    Instant mostly_bad_at_ = not_yet;        // Most of the links have been bad since then.
    Instant first_mostly_bad_at_ = not_yet;  // What that was when it stood aside.
    bool are_mostly_bad_ = false;
    bool stands_aside_ = false;
    bool wants_padding_ = false;
};

}  // namespace tandem
