// Finds out which handlers a process type has, and that it has none for a message which is not listed.
#pragma once

#include "tandem/context.hpp"

namespace tandem::detail {

// The forms that a handler takes. Each has one place for a listed type.
struct AsMessage {
    static auto call(auto& process, Context& context, auto&& message)
        -> decltype(void(process.on(context, std::forward<decltype(message)>(message))));
};
struct AsPurpose {
    static auto call(auto& process, Context& context, auto&& purpose)
        -> decltype(void(process.on(context, Timeout{}, std::forward<decltype(purpose)>(purpose))));
};
template <class Purpose>
struct AsReply {
    static auto call(auto& process, Context& context, auto&& reply)
        -> decltype(void(process.on(context, std::forward<decltype(reply)>(reply), std::declval<Purpose>())));
};

template <class Process, class Message, class Form = AsMessage>
concept Handles = requires(Process& process, Context& context, Message&& message) {
    Form::call(process, context, std::move(message));
};

// A handler that is a template would claim any type, even this one.
struct Unrelated {};

template <class T, class... Listed>
concept IsUnlisted = HasFields<std::remove_cv_t<T>> && !(std::is_same_v<std::remove_cv_t<T>, Listed> || ...);

// Stands for a `Chosen` and for every message that is not `Listed`.
template <class Chosen, class... Listed>
struct AnyOther {
    template <class T>
    requires std::is_same_v<std::remove_cv_t<T>, Chosen> || IsUnlisted<T, Listed...>
    operator T() const;  // NOLINT(google-explicit-constructor)
};

template <class Chosen>
struct Only {
    template <class T>
    requires std::is_same_v<std::remove_cv_t<T>, Chosen>
    operator T() const;  // NOLINT(google-explicit-constructor)
};

// Whether the process has a handler that was written for this very type.
template <class Process, class Message>
concept NamesInHandler = Handles<Process, Only<Message>> && !Handles<Process, Unrelated>;

template <class Process, class Purpose>
concept IsPurpose = Handles<Process, Purpose, AsPurpose>;

template <class Process, class Reply, class Purpose>
concept HandlesReply = IsPurpose<Process, Purpose> && Handles<Process, Reply, AsReply<Purpose>>;

template <class Process, class Purpose>
concept HandlesRefusal =
    HandlesReply<Process, Only<Undelivered>, Purpose> && !HandlesReply<Process, Unrelated, Purpose>;

template <class Process, class Message, class... Listed>
concept IsPartOfAsk = IsPurpose<Process, Message> ||(HandlesReply<Process, Message, Listed> || ...) ||
                      NamesInHandler<Process, Late<Message>>;

// Whether the author has said what becomes of such a reply once its ask has ended.
template <class Process, class Reply, class... Ignored>
concept AllowsForLate = NamesInHandler<Process, Late<Reply>> ||(std::is_same_v<Late<Reply>, Ignored> || ...);

template <class Process, class Reply, class Purpose>
concept NamesReplyTo = !std::is_same_v<Reply, Undelivered> && HandlesReply<Process, Only<Reply>, Purpose> &&
                       !HandlesReply<Process, Unrelated, Purpose>;

// A timeout says only that no reply has come yet. A late one says that the ask took effect, so it must not go unseen.
template <class Process, class... Listed>
struct LateReplies {
    template <class... Ignored>
    static void require_allowed_for() {
        constexpr bool allows_for_any = (AllowsForLate<Process, Listed, Ignored...> || ...);
        (require_for_reply<Listed, Ignored...>(), ...);
        // The reply to such an ask goes to an ordinary handler, so nothing shows its type.
        static_assert(
            allows_for_any || !(has_no_named_reply<Listed> || ...),
            "The reply to an ask may come after the ask has timed out. Add the handler `void "
            "on(tandem::Context&, const tandem::Late<Reply>&)`, or say that such a reply may be dropped: pass "
            "tandem::ignoring<tandem::Late<Reply>> after the name in types.process<>.");
    }

private:
    template <class Purpose>
    static constexpr bool has_no_named_reply = IsPurpose<Process, Only<Purpose>> && !IsPurpose<Process, Unrelated> &&
                                               !(NamesReplyTo<Process, Listed, Purpose> || ...);

    // The compiler's error names the reply.
    template <class Reply, class... Ignored>
    static void require_for_reply() {
        static_assert(AllowsForLate<Process, Reply, Ignored...> || !(NamesReplyTo<Process, Reply, Listed> || ...),
                      "This reply may come after its ask has timed out. Add the handler `void on(tandem::Context&, "
                      "const tandem::Late<Reply>&)`, or say that such a reply may be dropped: pass "
                      "tandem::ignoring<tandem::Late<Reply>> after the name in types.process<>.");
    }
};

// Overloads cannot be counted. But a call that fits one listed handler turns ambiguous once it may fit the others too.
template <class Process, class Form, class... Listed>
concept HasUnlisted =
    !Handles<Process, Unrelated, Form> &&
    (Handles<Process, AnyOther<void, Listed...>, Form> ||
     ((Handles<Process, Only<Listed>, Form> && !Handles<Process, AnyOther<Listed, Listed...>, Form>) || ...));

template <class Process, class Purpose, class... Listed>
concept HasUnlistedReply = IsPurpose<Process, Purpose> && HasUnlisted<Process, AsReply<Purpose>, Listed...>;

// Makes the compiler's error name the message, or all of them as the candidates of an ambiguous call.
template <class... Listed>
struct UnlistedMessage {
    template <class T>
    requires IsUnlisted<T, Listed...>
    operator T() const = delete;  // NOLINT(google-explicit-constructor)
};

template <class Process, class... Listed>
void require_handlers_listed() {
    if constexpr (HasUnlisted<Process, AsMessage, Listed...>) {
        static_assert(!HasUnlisted<Process, AsMessage, Listed...>,
                      "A handler's message is not listed in types.process<>. List it, or pass "
                      "tandem::ignoring<Message> after the name if it is left out on purpose.");
        static_cast<void>(
            noexcept(std::declval<Process&>().on(std::declval<Context&>(), UnlistedMessage<Listed...>{})));
    }
    static_assert(!HasUnlisted<Process, AsPurpose, Listed...>,
                  "The last parameter of a tandem::Timeout handler is not listed in types.process<>.");
    static_assert(!(HasUnlistedReply<Process, Listed, Listed...> || ...),
                  "The reply that a handler takes is not listed in types.process<>.");
}

}  // namespace tandem::detail
