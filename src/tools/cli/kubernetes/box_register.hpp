// What a pod must know to start while no box answers, kept in a ConfigMap: the founders' zones before the first start,
// and each box's number after a blackout. The cluster's map overrules it. Every fact has a key of its own and is never
// taken back, so pods may write at once, and one that knows less does no harm.
#pragma once

#include <boost/json/value.hpp>

#include "cluster/map/map.hpp"
#include "tools/cli/kubernetes/api_server.hpp"

namespace tandem::cli::kubernetes {

// Each call that writes also reads, and throws as ApiServer does.
class BoxRegister {
public:
    BoxRegister(const ApiServer& api, std::uint64_t cluster_id);

    void note_founder(BoxId number, const BoxAddress& box);
    void note_boxes_of(const boost::json::value& status);
    void note_boxes_of(const Map& map);
    // The cluster has confirmed that no shard needs the box's disk, which `tandem recover` does not.
    void note_retired(BoxId number);
    void note_first_folder(BoxId number, const std::string& folder_id);

    // By number, up to the first that is not known.
    [[nodiscard]] std::vector<BoxAddress> boxes() const;
    [[nodiscard]] bool is_removed(BoxId number) const;
    [[nodiscard]] bool is_retired(BoxId number) const;
    // Empty until the box has been given one.
    [[nodiscard]] std::string first_folder(BoxId number) const;

private:
    void write(const boost::json::object& facts);

    const ApiServer& api_;
    std::string name_;
    boost::json::object facts_;
};

}  // namespace tandem::cli::kubernetes
