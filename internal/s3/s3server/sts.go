package s3server

import (
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/s3api"
)

const (
	maxSTSFormSize = 2 * auth.MaxTokenSize
	// sessionToken is a constant, because clients require one and the access key ID holds all that a server needs.
	sessionToken = "ringcache"
)

var errInvalidSTSParameter = &object.Error{Code: "ValidationError", Status: http.StatusBadRequest}

// isSTSRequest reports whether request is in the query protocol of AWS STS. S3 has no POST without a bucket.
func isSTSRequest(request *s3api.Request) bool {
	return request.Path == "" && (request.Query.Get("Action") != "" ||
		(request.Method == http.MethodPost && strings.HasPrefix(request.Headers.Get("content-type"), "application/x-www-form-urlencoded")))
}

// serveSTS answers AssumeRoleWithWebIdentity, which has no signature.
func (h *handler) serveSTS(c *call) error {
	c.operation = AssumeRoleWithWebIdentity
	share, ok := h.server.requestShares.TryAcquire("", h.server.config.MaxActiveRequests-int(h.server.activeCount.Load()-1))
	if !ok {
		return object.ErrThrottled.Withf("unauthenticated callers have their share of the requests in progress")
	}
	defer share.Release()
	if !h.countConnection("") {
		c.exchange.CloseAfterResponse()
	}
	c.ctx = h.connection.Context()
	if err := c.assumeRole(); err != nil {
		c.sendSTSError(object.ToError(err))
	}
	return nil
}

func (c *call) readSTSParameters() (url.Values, error) {
	form, err := io.ReadAll(io.LimitReader(c.exchange.Body(), maxSTSFormSize+1))
	if err != nil {
		return nil, s3api.ErrIncompleteBody
	}
	c.receivedSize = int64(len(form))
	parameters, err := url.ParseQuery(string(form))
	if err != nil || len(form) > maxSTSFormSize {
		return nil, errInvalidSTSParameter.Withf("the body is not a URL-encoded form of at most %d bytes", maxSTSFormSize)
	}
	for _, parameter := range c.request.Query {
		parameters.Add(parameter.Name, parameter.Value)
	}
	if action := parameters.Get("Action"); action != c.operation.String() {
		return nil, &object.Error{Code: "InvalidAction", Status: http.StatusBadRequest, Message: "the only STS action is " + c.operation.String()}
	}
	for name, values := range parameters {
		// Ignoring a session policy would give the key more access than its holder expects.
		if strings.HasPrefix(name, "Policy") && values[0] != "" {
			return nil, errInvalidSTSParameter.Withf("session policies are not supported: use a role with fewer grants")
		}
	}
	return parameters, nil
}

func (c *call) assumeRole() error {
	parameters, err := c.readSTSParameters()
	if err != nil {
		return err
	}
	var seconds uint64
	if text := parameters.Get("DurationSeconds"); text != "" {
		if seconds, err = strconv.ParseUint(text, 10, 32); err != nil || seconds == 0 {
			return errInvalidSTSParameter.Withf("DurationSeconds is %.20q, expected a positive integer", text)
		}
	}
	role, err := auth.FindRole(c.server.config.Keys, auth.ParseRoleID(parameters.Get("RoleArn")))
	if err != nil {
		return err
	}
	credentials, err := role.AssumeRole(c.ctx, parameters.Get("WebIdentityToken"), time.Duration(seconds)*time.Second)
	if err != nil {
		return err
	}
	document := c.startSTSDocument(http.StatusOK, "AssumeRoleWithWebIdentityResponse")
	document.Open("AssumeRoleWithWebIdentityResult")
	document.Open("Credentials")
	document.AddText("AccessKeyId", credentials.ID)
	document.AddText("SecretAccessKey", credentials.Secret)
	document.AddText("SessionToken", sessionToken)
	document.AddText("Expiration", credentials.ExpiresAt.UTC().Format("2006-01-02T15:04:05.000Z"))
	document.Close("Credentials")
	document.Open("AssumedRoleUser")
	document.AddText("AssumedRoleId", role.ID+":"+parameters.Get("RoleSessionName"))
	document.AddText("Arn", "arn:aws:sts::000000000000:assumed-role/"+role.ID+"/"+parameters.Get("RoleSessionName"))
	document.Close("AssumedRoleUser")
	document.AddText("SubjectFromWebIdentityToken", credentials.Subject)
	document.AddText("Audience", role.Role.Audience)
	document.AddText("Provider", role.Role.Issuer.GetName())
	document.Close("AssumeRoleWithWebIdentityResult")
	c.endDocument("AssumeRoleWithWebIdentityResponse")
	return nil
}

// startSTSDocument is startDocument with the namespace of STS, which some clients require.
func (c *call) startSTSDocument(status int, root string) *s3api.Document {
	c.startXMLResponse(status)
	c.document.Bytes = append(c.document.Bytes[:0], "<"+root+` xmlns="https://sts.amazonaws.com/doc/2011-06-15/">`...)
	return &c.document
}

func (c *call) sendSTSError(failure *object.Error) {
	c.server.config.Logger.Debug("token exchange failed", "error", failure)
	document := c.startSTSDocument(failure.Status, "ErrorResponse")
	document.Open("Error")
	addErrorFields(document, failure)
	document.Close("Error")
	c.endDocument("ErrorResponse")
}
