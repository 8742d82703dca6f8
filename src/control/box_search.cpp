#include "control/box_search.hpp"

#include <algorithm>

namespace tandem {

using SearchStep = control_frame::Search::Step;

void BoxSearch::begin(std::vector<BoxId> sought) {
    sought_ = std::move(sought);
    sighting_.reset();
}

void BoxSearch::ask(BoxId witness) {
    for (const BoxId box : sought_) send_(witness, {.step = SearchStep::seek, .asker = self_, .sought = box});
}

void BoxSearch::on_frame(BoxId from, const control_frame::Search& search) {
    const auto pass_on = [&](BoxId to, SearchStep step) { send_(to, {step, search.asker, search.sought}); };
    switch (search.step) {
        case SearchStep::seek:
            return pass_on(search.sought, SearchStep::knock);
        case SearchStep::knock:
            return pass_on(from, SearchStep::here);
        case SearchStep::here:
            return pass_on(search.asker, SearchStep::found);
        case SearchStep::found:
            if (std::ranges::count(sought_, search.sought) > 0) sighting_ = {.box = search.sought, .witness = from};
    }
}

}  // namespace tandem
