#include "io/net/listener.hpp"

#include "io/net/switchboard.hpp"

namespace tandem::net {

Listener::Listener(const BoxConfig& config) : switchboard_(std::make_unique<Switchboard>(config)) {}

Listener::~Listener() = default;

void Listener::set_address(BoxId box, const BoxAddress& address) {
    switchboard_->set_address(box, address);
}

void Listener::shut_out(BoxId box, bool out) {
    switchboard_->shut_out(box, out);
}

}  // namespace tandem::net
