// What each frame of a client touches. A frame that has no line here does not compile.
#pragma once

#include "gateway/access.hpp"
#include "protocol/client_frames.hpp"

namespace tandem::gateway {

inline Need need_of(const from_client::Input& input) {
    return {TokenRole::send, Object::producers, input.to};
}
inline Need need_of(const from_client::KeyedInput& input) {
    return {TokenRole::send, Object::producers, input.to};
}
inline Need need_of(const from_client::Received& received) {
    return {TokenRole::send, Object::producers, received.to};
}
inline Need need_of(const from_client::Read& read) {
    return {TokenRole::read, Object::processes, read.process};
}
inline Need need_of(const from_client::Subscribe& subscribe) {
    return {TokenRole::read, Object::processes, subscribe.process};
}
inline Need need_of(const from_client::SubscribeInEra& frame) {
    return need_of(frame.subscribe);
}
inline Need need_of(const from_client::PutConsumer& put) {
    return {TokenRole::send, Object::consumer, put.consumer};
}
inline Need need_of(const from_client::Acknowledge& acknowledge) {
    return {TokenRole::send, Object::consumer, acknowledge.consumer};
}
inline Need need_of(const from_client::Consume& consume) {
    return {TokenRole::read, Object::consumer, consume.consumer};
}

template <class Frame, class... Kinds>
concept OneOfFrames = (std::is_same_v<Frame, Kinds> || ...);

// These concern only their own connection.
Need need_of(const OneOfFrames<from_client::Hello, from_client::Describe, from_client::Unsubscribe, from_client::Ping,
                               from_client::History, from_client::Producer> auto& /*frame*/) {
    return {TokenRole::read, Object::nothing};
}

// A name or a prefix, for `fit_to_need`.
std::string_view processes_named_by(const auto& frame) {
    const Need need = need_of(frame);
    return need.object == Object::consumer ? "" : need.name.value_or("");
}

}  // namespace tandem::gateway
