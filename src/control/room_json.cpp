#include "control/room_json.hpp"

#include <boost/json/value.hpp>

#include "control/figures_json.hpp"

namespace tandem {

boost::json::object room_json(std::span<const Room> lanes) {
    const Room room = std::ranges::min(lanes, {}, [](const Room& lane) {
        return std::tuple(!lane.is_short(), lane.share.capacity_percent, lane.spare_percent());
    });
    const auto whole_cores = [](std::uint32_t hundredths) { return hundredths / 100.0; };
    boost::json::value short_of;
    if (room.is_short()) short_of = room.shortage() == Shortage::cores ? "cores" : "links";
    return {
        {"short_of", std::move(short_of)},
        {"cores", whole_cores(room.cores.all)},
        {"idle_cores", whole_cores(room.cores.idle)},
        {"stolen_cores", whole_cores(room.cores.stolen)},
        {"capacity_percent", std::ranges::min(lanes, {}, [](const Room& lane) { return lane.share.capacity_percent; })
                                 .share.capacity_percent},
        {"slowed", std::ranges::any_of(lanes, [](const Room& lane) { return lane.share.is_slowed; })},
        {"spare_percent", room.spare_percent()},
        {"core_wait_percent", room.lane.waiting_percent},
        {"lane_delay_ms", whole_ms(room.lane_delay)},
        {"link_delay_ms", whole_ms(room.link_delay)}};
}

boost::json::object moves_json(std::span<const Moves> lanes) {
    const auto sum = [&](std::uint64_t Moves::*cause) {
        std::uint64_t count = 0;
        for (const Moves& lane : lanes) count += lane.*cause;
        return count;
    };
    return {{"cores", sum(&Moves::for_cores)},
            {"links", sum(&Moves::for_links)},
            {"node", sum(&Moves::for_a_node)},
            {"balance", sum(&Moves::to_even_out)}};
}

}  // namespace tandem
