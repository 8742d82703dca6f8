#include "control/box_search.hpp"

#include <algorithm>

namespace tandem {

using Step = control_frame::Search::Step;

void BoxSearch::begin(std::vector<BoxId> sought) {
    sought_ = std::move(sought);
    sighting_.reset();
}

void BoxSearch::ask(BoxId witness) {
    for (const BoxId box : sought_) send_(witness, {.step = Step::seek, .asker = self_, .sought = box});
}

void BoxSearch::on_frame(BoxId from, const control_frame::Search& search) {
    const auto pass_on = [&](BoxId to, Step step) { send_(to, {step, search.asker, search.sought}); };
    switch (search.step) {
        case Step::seek:
            return pass_on(search.sought, Step::knock);
        case Step::knock:
            return pass_on(from, Step::here);
        case Step::here:
            return pass_on(search.asker, Step::found);
        case Step::found:
            if (std::ranges::count(sought_, search.sought) > 0) sighting_ = {.box = search.sought, .witness = from};
    }
}

}  // namespace tandem
