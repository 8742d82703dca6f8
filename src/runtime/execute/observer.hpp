// Sees what handlers do, for `tandem replay`.
#pragma once

#include "runtime/state/process.hpp"

namespace tandem::runtime {

class Observer {
public:
    enum class Effect : std::uint8_t { sent, emitted, replied, scheduled, logged, refused };
    // What happens to a process other than by its handlers.
    enum class Fate : std::uint8_t { killed, resumed, skipped, restored, undone };

    Observer() = default;
    Observer(const Observer&) = delete;
    Observer& operator=(const Observer&) = delete;
    virtual ~Observer() = default;

    virtual void before_event(const Process& process, const Event& event) = 0;
    // `detail` is the receiver, the record's number, the delay or the text.
    virtual void on_effect(const Process& process, Effect effect, std::string_view detail, ByteView message) = 0;
    virtual void after_event(const Process& process, bool exits) = 0;
    virtual void on_parked(const Process& process) = 0;
    // `message` is the one that is skipped.
    virtual void on_fate(const Process& process, Fate fate, ByteView message) = 0;
};

inline void tell_fate(Observer* observer, const Process& process, Observer::Fate fate, ByteView message = {}) {
    if (observer != nullptr) observer->on_fate(process, fate, message);
}

}  // namespace tandem::runtime
