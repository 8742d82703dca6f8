// What a pod must know to start while no box answers, kept in a ConfigMap: the founders' zones before the first start,
// and each box's number after a blackout. Every fact has a key of its own, so pods may write at once, and one that
// knows less does no harm. Only the map of a serving cluster takes a fact back.
#pragma once

#include <boost/json/value.hpp>

#include "cluster/map/map.hpp"
#include "tools/cli/kubernetes/api_server.hpp"
#include "tools/cli/kubernetes/box_choice.hpp"

namespace tandem::cli::kubernetes {

BoxList boxes_in(const boost::json::value& status);
BoxList boxes_in(const Map& map);

// Each call that writes also reads, and throws as ApiServer does.
class BoxRegister {
public:
    BoxRegister(const ApiServer& api, std::uint64_t cluster_id);

    void note_founder(BoxId number, const BoxAddress& box);
    void note(const BoxList& list);
    // Also forgets what a return to older volumes has undone. The list must be younger than the last read, and this
    // throws if it has something to forget and another pod has written since.
    void replace_with(const BoxList& current);
    void note_removed(BoxId number);
    void note_first_folder(BoxId number, const std::string& folder_id);

    // Up to the first box that is not known.
    [[nodiscard]] BoxList list() const;
    // Empty until the box has been given one.
    [[nodiscard]] std::string first_folder(BoxId number) const;

private:
    void write(const ConfigMap& change);

    const ApiServer& api_;
    std::string name_;
    ConfigMap read_;
};

}  // namespace tandem::cli::kubernetes
