#include "gateway/outside/curl_library.hpp"

#include <dlfcn.h>

#include <stdexcept>
#include <string>

namespace tandem::gateway {
namespace {

template <class Function>
void find_curl_function(void* library, const char* name, Function& function) {
    function = reinterpret_cast<Function>(::dlsym(library, name));
    if (function == nullptr) throw std::runtime_error(std::string("libcurl lacks ") + name);
}

CurlLibrary load_curl() {
    void* const library = ::dlopen("libcurl.so.4", RTLD_NOW | RTLD_LOCAL);
    if (library == nullptr)
        throw std::runtime_error("cannot load libcurl.so.4: install libcurl4 on every box, and where backups run");
    decltype(&curl_global_init) global_init = nullptr;
    find_curl_function(library, "curl_global_init", global_init);
    if (global_init(CURL_GLOBAL_DEFAULT) != CURLE_OK) throw std::runtime_error("libcurl cannot start");
    CurlLibrary curl{};
    find_curl_function(library, "curl_easy_init", curl.easy_init);
    find_curl_function(library, "curl_easy_cleanup", curl.easy_cleanup);
    find_curl_function(library, "curl_easy_reset", curl.easy_reset);
    find_curl_function(library, "curl_easy_perform", curl.easy_perform);
    find_curl_function(library, "curl_easy_setopt", curl.easy_setopt);
    find_curl_function(library, "curl_easy_getinfo", curl.easy_getinfo);
    find_curl_function(library, "curl_easy_strerror", curl.easy_strerror);
    find_curl_function(library, "curl_multi_init", curl.multi_init);
    find_curl_function(library, "curl_multi_cleanup", curl.multi_cleanup);
    find_curl_function(library, "curl_multi_setopt", curl.multi_setopt);
    find_curl_function(library, "curl_multi_add_handle", curl.multi_add_handle);
    find_curl_function(library, "curl_multi_remove_handle", curl.multi_remove_handle);
    find_curl_function(library, "curl_multi_socket_action", curl.multi_socket_action);
    find_curl_function(library, "curl_multi_info_read", curl.multi_info_read);
    return curl;
}

}  // namespace

const CurlLibrary& CurlLibrary::get() {
    static const CurlLibrary library = load_curl();
    return library;
}

}  // namespace tandem::gateway
