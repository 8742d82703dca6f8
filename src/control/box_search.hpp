// Looks for boxes through every other box, with no I/O: one that is cut off from this box may still answer another.
// Witnesses only pass frames on, and keep nothing.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "control/control_frames.hpp"

namespace tandem {

class BoxSearch {
public:
    using Send = std::function<void(BoxId, const control_frame::Search&)>;
    struct Sighting {
        BoxId box = 0;
        BoxId witness = 0;
        friend bool operator==(const Sighting&, const Sighting&) = default;
    };

    BoxSearch(BoxId self, Send send) : self_(self), send_(std::move(send)) {}

    // Forgets what an earlier search found.
    void begin(std::vector<BoxId> sought);
    // Has one witness, which may be this box, try each sought box once.
    void ask(BoxId witness);
    void on_frame(BoxId from, const control_frame::Search& search);

    [[nodiscard]] const std::optional<Sighting>& sighting() const { return sighting_; }

private:
    BoxId self_;
    Send send_;
    std::vector<BoxId> sought_;
    std::optional<Sighting> sighting_;
};

}  // namespace tandem
