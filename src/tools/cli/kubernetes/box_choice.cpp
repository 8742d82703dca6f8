#include "tools/cli/kubernetes/box_choice.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

namespace tandem::cli::kubernetes {

std::optional<BoxId> BoxList::box_of(std::string_view pod) const {
    const auto latest = std::ranges::find(boxes.rbegin(), boxes.rend(), pod, &BoxAddress::name);
    if (latest == boxes.rend()) return std::nullopt;
    const auto number = static_cast<BoxId>(boxes.rend() - latest - 1);
    return removed.contains(number) ? std::nullopt : std::optional(number);
}

std::optional<BoxChoice> choose_box(const Evidence& evidence) {
    const auto& [pod, on_volume, stored, registered, told, is_current] = evidence;
    if (on_volume && *on_volume < stored.boxes.size() && stored.boxes[*on_volume].name != pod) {
        throw std::runtime_error(fmt::format("this volume holds the files of {}. Bind it to that pod's claim",
                                             stored.boxes[*on_volume].name));
    }
    const bool may_be_another = !on_volume || is_current || told.removed.contains(*on_volume);
    for (const BoxList* list : {&told, &registered}) {
        const std::optional<BoxId> box = list->box_of(pod);
        if (box && !told.removed.contains(*box) && (box == on_volume || may_be_another))
            return BoxChoice{*box, list->boxes};
        if (is_current) break;
    }
    return std::nullopt;
}

}  // namespace tandem::cli::kubernetes
