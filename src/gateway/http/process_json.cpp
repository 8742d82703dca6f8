#include "gateway/http/process_json.hpp"

#include <fmt/format.h>

#include "gateway/http/map_json.hpp"
#include "gateway/http/text.hpp"

namespace tandem::gateway {

void append_parking(const Catalog& catalog, const Parking& parking, std::string_view reach, Buffer& out) {
    const bool is_hidden = !parking.sender.empty() && !parking.sender.starts_with(reach);
    out.append(fmt::format(R"({{"reason":{},"sender":{},"since_us":{},"waiting":{},"event":)",
                           json_string(parking.reason), is_hidden ? "null" : json_string(parking.sender),
                           parking.since.time_since_epoch().count(), parking.kept));
    if (is_hidden || parking.message.empty()) {
        out.append(fmt::format(R"({{"type":{}}})", json_string(parking.message_type)));
    } else {
        catalog.append_json(parking.message, out);
    }
    out.append("}");
}

void append_process_members(const Services& services, const ProcessSummary& process, std::string_view reach,
                            Buffer& out) {
    const ShardId shard = services.dispatcher.calls().shard_of(process.name);
    std::vector<std::string> boxes;
    const Holders holders = holders_of(services.map(), shard, services.dispatcher.calls().primary(shard));
    std::ranges::transform(holders.boxes, std::back_inserter(boxes), json_string);
    const auto spare = [&](std::size_t nth) {
        const std::optional<std::string_view> name = holders.spares.at(nth);
        return name ? json_string(*name) : "null";
    };
    out.append(fmt::format(R"("name":{},"box":{},"boxes":[{}],"spare":{},"second_spare":{},"third_spare":{},)"
                           R"("shard":{},"events":{},)"
                           R"("events_per_second":{},"records":{},)"
                           R"("cpu_ms_per_second":{},"memory_bytes":{},"mail":{},"timers":{},"pressed":{},"parked":)",
                           json_string(process.name), boxes.empty() ? "null" : boxes.front(), fmt::join(boxes, ","),
                           spare(0), spare(1), spare(2), shard, process.events, process.events_per_second,
                           process.records, process.cpu_per_second / std::chrono::milliseconds(1), process.memory_bytes,
                           process.mail, process.timers, process.pressed));
    if (process.parked) return append_parking(services.catalog, *process.parked, reach, out);
    out.append("false");
}

}  // namespace tandem::gateway
