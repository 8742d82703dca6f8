#include "recorded_logs/frame_shapes.hpp"

#include <fmt/format.h>

#include <boost/core/demangle.hpp>
#include <boost/mp11.hpp>

#include "cluster/coordinator/changes.hpp"
#include "cluster/frames.hpp"
#include "control/control_frames.hpp"
#include "control/errand_frames.hpp"
#include "io/etcd/seat_frames.hpp"
#include "io/etcd/tunnel.hpp"
#include "protocol/client_frames.hpp"
#include "protocol/cut_items.hpp"
#include "protocol/input_notes.hpp"
#include "replication/frames.hpp"
#include "runtime/execute/transcriber.hpp"

namespace tandem::recorded {
namespace {

// It follows wire::spell.
template <class T>
std::string shape_of() {
    if constexpr (std::is_same_v<T, wire::Fixed64> || wire::Moment<T>) {
        return "f";
    } else if constexpr (wire::Text<T>) {
        return "t";
    } else if constexpr (wire::List<T>) {
        return fmt::format("[{}]", shape_of<typename T::value_type>());
    } else if constexpr (wire::Optional<T>) {
        return fmt::format("?({})", shape_of<typename T::value_type>());
    } else if constexpr (std::is_enum_v<T> || std::is_integral_v<T> || wire::Span<T>) {
        return "v";
    } else if constexpr (wire::Added<T>) {
        return fmt::format("+({})", shape_of<std::remove_cvref_t<decltype(T{}.added())>>());
    } else {
        std::string shape;
        if constexpr (!std::is_empty_v<T>)
            boost::pfr::for_each_field(T{}, [&]<class Field>(const Field& /*field*/) { shape += shape_of<Field>(); });
        return shape;
    }
}

template <class Family>
std::string list_family(std::string_view family) {
    namespace mp = boost::mp11;
    std::string lines;
    mp::mp_for_each<mp::mp_iota<mp::mp_size<Family>>>([&](auto tag) {
        using Frame = mp::mp_at_c<Family, tag>;
        const std::string name = boost::core::demangle(typeid(Frame).name());
        lines += fmt::format("{}\t{}\t{}\t{}\n", family, tag(), name.substr(name.rfind(':') + 1), shape_of<Frame>());
    });
    return lines;
}

}  // namespace

std::string list_frame_shapes() {
    return list_family<event::Any>("event") + list_family<runtime::line::Any>("line") +
           list_family<runtime::letter::Any>("letter") + list_family<request::Any>("request") +
           list_family<input_note::Any>("input_note") + list_family<answer::Any>("answer") +
           list_family<item::Any>("item") + list_family<peer::Any>("peer") +
           list_family<from_client::Any>("from_client") + list_family<to_client::Any>("to_client") +
           list_family<agent_frame::Any>("agent_frame") + list_family<change::Any>("change") +
           list_family<control_frame::Any>("control_frame") + list_family<errand::Any>("errand") +
           list_family<etcd::frame::Any>("seat_frame") + list_family<etcd::tunnel_frame::Any>("tunnel_frame") +
           list_family<std::variant<Map>>("map");
}

}  // namespace tandem::recorded
