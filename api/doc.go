// Package api holds the types of Gridline's HTTP API: queries, answers, alerts, tokens and the cluster's status.
// Gateways serve them as JSON, and package client sends and receives them.
package api
