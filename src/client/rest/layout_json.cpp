#include "client/rest/layout_json.hpp"

namespace tandem::rest {

boost::json::array splits_json(const Layout& layout) {
    boost::json::array splits;
    for (const auto [parent, at] : layout.splits()) splits.push_back({{"parent", parent}, {"at", at}});
    return splits;
}

Layout layout_from(std::size_t shards, const boost::json::value& splits) {
    Splits read;
    for (const boost::json::value& split : splits.as_array())
        read.push_back({split.at("parent").to_number<ShardId>(), split.at("at").to_number<Point>()});
    if (read.size() < shards && shards <= most_shards) {
        if (Layout layout(static_cast<std::uint32_t>(shards - read.size()), read); layout.size() == shards)
            return layout;
    }
    throw std::runtime_error("the list of splits is malformed");
}

}  // namespace tandem::rest
