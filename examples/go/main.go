// An example reverse proxy that sends each request to the nearest live instance of the app in its Host header.
//
// The request headers X-Zroute-Region, X-Zroute-Instance and X-Zroute-Release restrict the instances, and the cookie
// "session" keeps a user on one of them.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"zroute"
)

// maxAttempts is the most instances that one request tries.
const maxAttempts = 4

// A router is an [http.RoundTripper] that chooses each request's destination.
type router struct {
	table     *zroute.Table
	domain    string
	transport *http.Transport
	// unpooledTransport opens a connection for each request.
	unpooledTransport *http.Transport
}

// An attempt is the state of one request to one instance. It is in the request's context, under attemptKey.
type attempt struct {
	address    netip.AddrPort
	hasStarted bool
}

type attemptKey struct{}

// errReplay means that a pooled connection was closed, and that the request is safe to send again.
var errReplay = errors.New("the pooled connection was closed")

// rejectReplay is the transport's Proxy hook, which runs before each transmission. Without it, the transport would
// replay a request by itself, to an instance that may have stopped meanwhile.
func rejectReplay(request *http.Request) (*url.URL, error) {
	current := request.Context().Value(attemptKey{}).(*attempt)
	if current.hasStarted {
		return nil, errReplay
	}
	current.hasStarted = true
	return nil, nil
}

func dialInstance(ctx context.Context, network, _ string) (net.Conn, error) {
	// About three round trips between the most distant regions.
	dialer := net.Dialer{Timeout: time.Second}
	return dialer.DialContext(ctx, network, ctx.Value(attemptKey{}).(*attempt).address.String())
}

// addressRequest returns a copy of request for the instance of app at route.
func addressRequest(request *http.Request, app string, route *zroute.Route) *http.Request {
	outgoing := request.Clone(context.WithValue(request.Context(), attemptKey{}, &attempt{address: route.Address()}))
	// A stopped instance may still serve its connections after another has taken its address. The transport pools them
	// by the URL's host, so that names the instance.
	poolKey := fmt.Sprintf("%s.%s.%s.%x", route.ID(), route.Node(), strings.ToLower(app), route.Address())
	outgoing.URL.Scheme, outgoing.URL.Host = "http", poolKey
	if request.Body != nil {
		// The transport closes the body after a failed connection, and the next attempt needs it.
		outgoing.Body = io.NopCloser(request.Body)
	}
	return outgoing
}

func createQuery(request *http.Request) zroute.Query {
	query := zroute.Query{Region: request.Header.Get("X-Zroute-Region"), ID: request.Header.Get("X-Zroute-Instance")}
	if release := request.Header.Get("X-Zroute-Release"); release != "" {
		query.Metadata = map[string]string{"release": release}
	}
	if cookie, err := request.Cookie("session"); err == nil {
		query.Key = cookie.Value
	}
	return query
}

// canRetry reports whether the instance cannot have acted on request, or acting twice is harmless.
func canRetry(request *http.Request, err error) bool {
	var networkError *net.OpError
	isUnsent := errors.As(err, &networkError) && networkError.Op == "dial"
	isSafe := request.Body == nil && (request.Method == http.MethodGet || request.Method == http.MethodHead)
	return request.Context().Err() == nil && (isUnsent || isSafe)
}

// parseApp returns the app of a host that is APP or APP.DOMAIN, with an optional port. The first label of any other name
// is no app: www.acme.com must not reach whoever owns the app www.
func parseApp(host, domain string) (string, error) {
	name, _, _ := strings.Cut(host, ":")
	app, suffix, _ := strings.Cut(strings.TrimRight(name, "."), ".")
	if suffix != "" && !strings.EqualFold(suffix, strings.Trim(domain, ".")) {
		return "", fmt.Errorf("%w: the Host header must be APP, or APP.DOMAIN with the proxy's -domain", zroute.ErrArgument)
	}
	return app, nil
}

func (r *router) RoundTrip(request *http.Request) (*http.Response, error) {
	app, err := parseApp(request.Host, r.domain)
	if err != nil {
		return nil, err
	}
	query := createQuery(request)
	var failedRoutes []zroute.Route
	var failure error
	triedAddresses := map[netip.AddrPort]bool{}
	transport := r.transport
	for len(failedRoutes) < maxAttempts {
		// Each attempt reads the table again, so a retry never goes to an instance that has stopped meanwhile.
		route, err := r.table.PickNext(app, query, failedRoutes)
		// While the agent is down, most last known routes are still right.
		isStale := errors.Is(err, zroute.ErrStale)
		if err != nil && !isStale {
			if failure == nil {
				failure = err
			}
			break
		}
		// An instance also counts after errReplay, since the request may have crashed it.
		triedAddresses[route.Address()] = true
		if len(triedAddresses) > maxAttempts {
			break
		}
		response, err := transport.RoundTrip(addressRequest(request, app, &route))
		if err == nil {
			if isStale {
				response.Header.Set("X-Zroute-Stale", "true")
			}
			return response, nil
		}
		failure = fmt.Errorf("instance %s failed: %w", route.ID(), err)
		if errors.Is(err, errReplay) {
			// If the request itself made the instance close the connection, it would do so on every pooled one.
			transport = r.unpooledTransport
			continue
		}
		if !canRetry(request, err) {
			break
		}
		failedRoutes = append(failedRoutes, route)
	}
	return nil, failure
}

func writeError(writer http.ResponseWriter, _ *http.Request, err error) {
	status := http.StatusBadGateway
	if errors.Is(err, zroute.ErrNoRoute) {
		status = http.StatusServiceUnavailable
	} else if errors.Is(err, zroute.ErrArgument) {
		status = http.StatusBadRequest
	}
	http.Error(writer, err.Error(), status)
}

func main() {
	tablePath := flag.String("table-path", "/run/zroute/table", "the agent's route table")
	listenAddress := flag.String("listen-addr", "127.0.0.1:8080", "the address to serve on")
	domain := flag.String("domain", "", "also accept the host APP.DOMAIN, beside APP")
	flag.Parse()

	table, err := zroute.Open(*tablePath)
	if err != nil {
		log.Fatal(err)
	}
	transport := &http.Transport{
		Proxy:                 rejectReplay,
		DialContext:           dialInstance,
		ResponseHeaderTimeout: 30 * time.Second,
		IdleConnTimeout:       30 * time.Second,
		MaxIdleConnsPerHost:   512,
		DisableCompression:    true,
	}
	unpooledTransport := transport.Clone()
	unpooledTransport.DisableKeepAlives = true
	proxy := &httputil.ReverseProxy{
		Rewrite:      (*httputil.ProxyRequest).SetXForwarded,
		Transport:    &router{table, *domain, transport, unpooledTransport},
		ErrorHandler: writeError,
	}
	listener, err := net.Listen("tcp", *listenAddress)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("listening on", listener.Addr())
	log.Fatal((&http.Server{Handler: proxy, ReadHeaderTimeout: 30 * time.Second}).Serve(listener))
}
