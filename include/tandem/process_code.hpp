// Wraps a process's C++ type in the functions of abi::ProcessType. No exception gets past them.
#pragma once

#include <exception>
#include <new>
#include <stdexcept>

#include "tandem/handlers.hpp"

namespace tandem::detail {

template <class Body>
abi::Status guarded(abi::Output* error, Body&& body) noexcept {
    const auto fail = [error](std::string_view reason) {
        put_bytes(*error, reason.data(), reason.size());
        return abi::Status::threw;
    };
    try {
        return body();
    } catch (const std::exception& exception) {
        return fail(exception.what());
    } catch (...) {
        return fail("an exception that is not a std::exception");
    }
}

// Decodes a T and passes it to `use`.
template <class T, class Use>
abi::Status with_decoded(std::string_view bytes, Use&& use) {
    const auto decode_and_use = [&](T& value) {
        if (!decode_value(bytes, value)) return abi::Status::malformed;
        use(value);
        return abi::Status::ok;
    };
    constexpr std::size_t largest_on_stack = 16384;
    if constexpr (sizeof(T) <= largest_on_stack) {
        T value{};
        return decode_and_use(value);
    } else {
        return decode_and_use(*std::make_unique<T>());
    }
}

// The same for a hook, which must get all that the earlier module had saved. The node cannot see inside its struct.
template <class Earlier, class Use>
abi::Status with_earlier(std::string_view bytes, Use&& use) {
    const auto earlier = std::make_unique<Earlier>();
    Vetting vetting;
    Input in(bytes, &vetting);
    detail::get(in, *earlier);
    if (vetting.was_changed) {
        throw std::runtime_error(std::string(name_of<Earlier>) + "." + std::string(vetting.field) +
                                 ": its SavedAs::load would change this value. Give that field the type that is saved");
    }
    if (!in.ok() || in.left() != 0) return abi::Status::malformed;
    if (vetting.has_merged) {
        throw std::runtime_error("a set or a map in " + std::string(name_of<Earlier>) +
                                 " would lose entries, since their keys have become equal. Give it its earlier order");
    }
    use(*earlier);
    return abi::Status::ok;
}

template <class Earlier, class Message>
abi::Status upgrade_message(abi::Bytes body, abi::Output* later, abi::Output* error) noexcept {
    return guarded(error, [&] {
        return with_earlier<Earlier>({body.data, body.size}, [&](Earlier& earlier) {
            const auto message = std::make_unique<Message>();
            message->upgrade(std::move(earlier));
            put_message(*later, *message);
        });
    });
}

// Shows a node what a handler would be given, without running one.
template <class Message>
abi::Status reload_message(abi::Bytes body, abi::Output* same, abi::Output* error) noexcept {
    return guarded(error, [&] {
        return with_decoded<Message>({body.data, body.size}, [&](Message& message) { put_message(*same, message); });
    });
}

// For a message, a table's value or a state. If it is malformed, `error` has the field and what its SavedAs did.
// `merged` gets a byte if a set or a map has lost an entry to its order.
template <class Message>
abi::Status vet_message(abi::Bytes body, abi::Output* merged, abi::Output* error) noexcept {
    return guarded(error, [&] {
        Vetting vetting;
        Input in({body.data, body.size}, &vetting);
        detail::get(in, *std::make_unique<Message>());
        if (vetting.has_merged) detail::put(*merged, true);
        if (in.ok()) return abi::Status::ok;
        const std::string why = std::string(vetting.field) + ": the module refuses this value: its SavedAs::load " +
                                (vetting.was_changed ? "would change it, or lose a part of it" : "threw");
        put_bytes(*error, why.data(), why.size());
        return abi::Status::malformed;
    });
}

// `Ignored` are the arguments of tandem::ignoring.
template <class Process, class... Ignored>
struct ProcessCode {
    static abi::Status construct(void* place, abi::Output* error) noexcept {
        return guarded(error, [&] {
            new (place) Process();
            return abi::Status::ok;
        });
    }

    static void destroy(void* process) noexcept { static_cast<Process*>(process)->~Process(); }

    static void save(const void* process, abi::Output* state) noexcept {
        detail::put(*state, *static_cast<const Process*>(process));
    }

    static abi::Status load(void* process, abi::Bytes state, abi::Output* error) noexcept {
        return guarded(error, [&] {
            const bool whole = decode_value({state.data, state.size}, *static_cast<Process*>(process));
            return whole ? abi::Status::ok : abi::Status::malformed;
        });
    }

    template <class Earlier>
    static abi::Status upgrade(void* process, abi::Bytes state, abi::Output* error) noexcept {
        return guarded(error, [&] {
            return with_earlier<Earlier>({state.data, state.size}, [&](Earlier& earlier) {
                static_cast<Process*>(process)->upgrade(std::move(earlier));
            });
        });
    }

    template <class... Messages>
    static abi::Status handle(void* process, [[maybe_unused]] abi::Context* node, abi::Bytes message,
                              abi::Output* error) noexcept {
        Input in({message.data, message.size});
        std::uint32_t fingerprint = 0;
        in.copy_to(&fingerprint, sizeof fingerprint);
        [[maybe_unused]] const std::string_view body = in.take(in.left());
        [[maybe_unused]] auto& receiver = *static_cast<Process*>(process);
        return guarded(error, [&] {
            abi::Status status = abi::Status::unknown_message;
            static_cast<void>(((fingerprint == fingerprint_of<Messages> &&
                                (status = deliver<Messages, Messages...>(receiver, *node, body), true)) ||
                               ...));
            return status;
        });
    }

    template <class Message, class... Listed>
    static abi::Status deliver(Process& process, abi::Context& node, std::string_view body) {
        static_assert(Handles<Process, Message> || IsPartOfAsk<Process, Message, Listed...>,
                      "A process needs `void on(tandem::Context&, const Message&)` for each message that it accepts. "
                      "The purpose of an ask needs `void on(tandem::Context&, tandem::Timeout, const Purpose&)`.");
        return with_decoded<Message>(body, [&](Message& message) {
            Context context(node);
            if (node.ending != nullptr && end_ask<Message, Listed...>(process, context, *node.ending, message)) return;
            if constexpr (Handles<Process, Message>) {
                process.on(context, std::move(message));
            } else if constexpr (std::is_same_v<Message, Undelivered>) {
                context.log(message.type, " to ", message.name, " was not delivered: ", message.why);
            } else {
                throw std::logic_error(std::string(name_of<Message>) + " has handlers only for other kinds of ask");
            }
        });
    }

    // False if it is left to the message's ordinary handler.
    template <class Message, class... Listed>
    static bool end_ask(Process& process, Context& context, const abi::Ending& ending, Message& message) {
        if (ending.kind == abi::Ending::Kind::reply) {
            const std::string_view purpose(ending.purpose.data, ending.purpose.size);
            return (pass_reply<Listed>(process, context, message, purpose) || ...);
        }
        if (ending.kind == abi::Ending::Kind::timeout) {
            if constexpr (IsPurpose<Process, Message>) {
                process.on(context,
                           Timeout{(ending.sent_us & abi::timeout_had_no_effect) == 0,
                                   (ending.sent_us & abi::timeout_was_cancelled) != 0},
                           std::move(message));
            }
            return IsPurpose<Process, Message>;
        }
        if constexpr (NamesInHandler<Process, Late<Message>>) {
            const tandem::Time sent{std::chrono::microseconds(ending.sent_us)};
            process.on(context, Late<Message>{std::move(message), sent});
        } else if constexpr (!AllowsForLate<Process, Message, Ignored...> && !std::is_same_v<Message, Undelivered>) {
            // Its ordinary handler would count it on top of the timeout, and dropping it would hide what took effect.
            const std::string name(name_of<Message>);
            throw std::logic_error(name + " came after its ask had ended, and there is no handler for tandem::Late<" +
                                   name + ">");
        }
        return true;
    }

    template <class Purpose, class Reply>
    static bool pass_reply(Process& process, Context& context, Reply& reply, std::string_view bytes) {
        if constexpr (HandlesReply<Process, Reply, Purpose>) {
            if (std::optional<Purpose> purpose = decode_message<Purpose>(bytes)) {
                process.on(context, std::move(reply), std::move(*purpose));
                return true;
            }
        }
        return false;
    }
};

}  // namespace tandem::detail
