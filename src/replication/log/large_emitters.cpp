#include "replication/log/large_emitters.hpp"

#include "protocol/requests.hpp"

namespace tandem {
namespace {

// Long enough for a gateway to repeat the inputs that were turned away with the entry's own.
constexpr Duration turn_of_the_others = std::chrono::milliseconds(50);

std::optional<ByteView> addressee_of_input(ByteView request) {
    wire::Reader reader(request);
    if (reader.varint() != wire::tag_of<request::Any, request::Input>) return std::nullopt;
    return reader.get<request::Input>().process;
}

}  // namespace

void LargeEmitters::on_long_transcript(const Entry& of) {
    const auto suspect = [&](const event::Request& request) {
        if (const std::optional<ByteView> name = addressee_of_input(request.payload)) names_.emplace(*name);
    };
    Buffer scratch;
    wire::for_each_frame<event::Any>(unpack_events(of.events, scratch).value_or(ByteView{}),
                                     wire::Overloaded{suspect, [](const auto& /*other*/) {}});
    latest_ = of.position.index;
    ends_at_ = Instant::max();
}

void LargeEmitters::note_transcripts_committed(LogIndex through, Instant now) {
    if (through >= latest_) ends_at_ = std::min(ends_at_, now + turn_of_the_others);
    if (now >= ends_at_) names_.clear();
}

bool LargeEmitters::is_for_one(ByteView input) const {
    const std::optional<ByteView> name = addressee_of_input(input);
    return name && names_.contains(*name);
}

}  // namespace tandem
